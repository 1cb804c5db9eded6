# A library's debug assertion could abort a process under test

**How it showed.** `a_follower_that_the_keys_have_outgrown_resumes_once_they_fit_again`, which kills a follower in mid-stream, failed once in 18 runs. A server's log had
`assertion failed: !self.has_streams()` from h2, and any panic ends the process.

**Cause.** h2 checks, in debug builds only, that its count of streams is zero when a connection's state is freed. By reading, a stream whose reset is scheduled can stay counted. Nothing uses the count after that.
[Others have met it too](https://github.com/hyperium/h2/issues/907).

**Fix.** Tests build h2 without debug assertions, as releases always have. Our own crates keep theirs.

**Test.** None. Seven hand-made disconnections did not bring it about.
