# 2806: Errors of S3 lacked their cause

**Fixed.** **Found by** an independent tester (a model).

**How it showed.** A private CA gave "error sending request", and a key with a line break "failed to parse header value".

**Cause.** Only the top of the chain of errors was printed.

**Fix.** The causes follow, less those that it repeats. The variables are checked by name, and `AWS_CA_BUNDLE` works.

**Tests.** `a_mistake_in_the_settings_of_s3_is_named`.
