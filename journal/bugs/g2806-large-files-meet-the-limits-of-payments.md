# G2806: Large files meet limits that were made for payments

**How it shows.** An upload is cut off after 30 s, however steady: 7.6 MB at 200 KB a second gets no answer. The guide's nginx refuses a file of over 1 MB, and the client ends with `Unknown`. Above 512 KiB, a wrong token gets 413, and not 401 or 403.

**Found by** a model reviewing 0.4.0.

**Cause.** `http/server.cpp` has one deadline for a whole request, and for a whole export. The guide sets no `client_max_body_size`. `gateway/nacha_files.cpp` answers a failed check of access with the small limit on bodies.

**Proposed rule.** One table of size, time and memory for each route, which the guide's proxy follows. Progress renews a deadline, and access is answered from the head.

**Open: not tried yet.**

**Tests.** `test_a_steady_upload_may_take_more_than_30_seconds`, `test_the_guides_nginx_passes_a_file_of_over_a_megabyte` and `test_a_wrong_token_is_not_called_a_large_file`, in `test_open_bugs_of_files.py` (*soak*), are expected to fail.
