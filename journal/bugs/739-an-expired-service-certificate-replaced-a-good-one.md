# 739: a `service.pem` that was out of date replaced a good one

**Found by** an independent tester (a model), on real processes, before release 0.3.0.

**How it showed.** A follower and clients of all three libraries took up a pair that had expired, or was not valid yet. When the replicas
restarted, all were cut off, although their earlier certificate was good for a year.

**Cause.** Only `server.pem` had its dates checked at a reload.

**Fix.** In each library, a certificate that is out of date does not replace one that is in date. Followers use Rust's. The files are tried
again each second, so an early certificate is taken up when it begins. If both are out of date the new one is taken, because the holder's
clock may be wrong. For that reason the first load checks no dates either.

**Cost.** A holder whose clock is behind takes up a new certificate later. Python reads the dates from DER itself, since `ssl` shows only a
peer's and an authority's.

**Test.** `a_certificate_that_is_out_of_date_does_not_replace_a_valid_one`, in all three languages, each with a follower.
