# 2804: The job could not write to a bucket with object lock

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** It exited at its first put, to the bucket that the manual advised.

**Cause.** S3 wants a checksum there, and the library sends none by default.

**Fix.** Uploads carry SHA-256. It was tried against stand-ins and SeaweedFS, and not against Amazon's S3. The manual now says what object lock does not do.

**Cost.** A server that refuses such checksums needs `AWS_REQUEST_CHECKSUM_CALCULATION=when_required`, as it does for AWS's own tools.

**Tests.** `a_bucket_that_wants_checksums_refuses_for_a_while_and_cuts_off_downloads_gives_a_whole_restore`.
