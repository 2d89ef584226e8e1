# R1323: A key that expires cannot be used, and an idle upload is not repeated

**How it showed.** A bucket's file had no setting for a session token, so only permanent keys worked. And S3 reports an upload that stood idle as a 400 `RequestTimeout`, which the client took as final.

**Found by** a model reviewing the code against S3's documentation.

**Fix.** `session_token` is sent and signed with every request. Each new vault reads the file again, so a job that rewrites it renews the key. `RequestTimeout` is tried again, as a 5xx is.

**Not tried.** A token that a service has issued: the tests' radosgw refused `GetSessionToken`, and we did not find out why. It does check the signature over the token.

**Test.** `test_an_idle_upload_is_repeated_and_a_session_token_is_signed`.
