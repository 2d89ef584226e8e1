# W2804: A NACHA file's name alone decides whether it is new

**How it shows.** The same payroll, written anew five minutes later, pays again. A file with a used name and the same entries, but another effective date, pays nothing and says `already_paid`.

**Found by** a model that listed the known faults. The manual had stated both as limits.

**Cause.** The name is the file's origin, creation time and modifier. Its fingerprint leaves out dates and companies, and is compared only under that name.

**Proposed rule.** Refuse a used name whose dates or companies differ. Refuse a new name whose entries and effective date equal those of a paid file, unless the caller says that it is meant.

**Open: not tried yet.**

**Tests.** `test_a_file_that_is_made_anew_does_not_pay_again` and `test_another_days_payroll_under_a_used_name_is_not_called_paid`, in `test_open_bugs_of_files.py` (*soak*), are expected to fail.
