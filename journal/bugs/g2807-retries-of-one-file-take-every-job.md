# G2807: One call's retries take all four of a gateway's NACHA jobs

**How it shows.** A file has a return whose payment came through ACH, so 30 days of the feed are searched. With 500,000 events that took 45 s. The Python client ended with `Unknown` after 60 s, and another caller's payroll was refused for 20 to 31 s more.

**Found by** a model testing the clients.

**Cause.** The clients allow an attempt 15 s. Each retry starts the search anew in a job of its own, and a job goes on when its caller has gone (`gateway/nacha_files.cpp`).

**Proposed rule.** A retry joins the job that works on the same book, file and options.

**Open: not tried yet.**

**Test.** `test_retries_of_one_file_leave_a_job_for_another`, in `test_open_bugs_of_files.py` (*soak*), is expected to fail.
