# The data model in three clients

## The problem

Transactions, ranges, watches and granted leases existed in gRPC, HTTP and Rust. Go, Python and the command line had none of them. Worse, the old Go and
Python code gave wrong answers once anyone used them:

- A key that is not UTF-8 comes as `binary_key`, so both showed it as an entry without a key.
- Both took an unknown error code for `UNAVAILABLE`. So `KEY_ABSENT` under a caller's ID would have become "outcome unknown".
- Neither counted a query's position for the session.

## Decisions

**Every page is fetched, in writes too.** A response holds about 2 MiB. The Rust client first fetched further pages only in `ranges`. So a put with
`with_previous` behind a large read returned no entry, which looks just like a key that did not exist. All three clients now follow each result's `next_key`.

| if a page fails after the commit | why not, or why |
|---|---|
| Return the error | Every other error means that nothing was written. A caller would send the transaction again under a new ID. |
| Return `OutcomeUnknown` with the ID | Safe, but untrue, and the retry can fail in the same way for ever. |
| **Mark the result as incomplete** | A late retry already gives such results (`expired`), so callers have one case to handle. |

**Depth is checked in the client.** The server checks for 32 levels after decoding, but its decoder gives up at 100 nested messages, which is 49 levels. That
ends the whole pipeline, with every other call on it, and the client would send the same call again. Found by reading the decoder's limit.

**Keys stay strings.** A Go string holds any bytes. In Python the choices were `str | bytes` (every caller must test the type), a second field (old programs
see an entry without a key), or `surrogateescape`, as for file names. The last lets `entry.key` be passed back to any transaction. Its cost: printing such a key raises.

**Metadata is absent, not zero, where it was not asked for.** In Go an embedded struct would read better, but `Revision` would then be 0 after a plain `Get`,
and a comparison with 0 means "the key is absent". A nil pointer fails at once.

**Python's comparisons refuse to be booleans.** `1 < Compare.version(k) < 5` would silently drop its first half.

**The blocking Python client wraps the asyncio one**, on one thread for the whole process. A second port of the driver would be a fourth router to keep in step.
Its methods are made by a typed decorator, and a test fails if the asyncio client gains one that it lacks. A thread cannot be cancelled, so its lock only raises
when asked, and at the end of its block.

**`txn` exits with 12 when a comparison fails.** `etcdctl` exits with 0, so `txn && deploy` deploys. Our code 4 promises that nothing was written, which an `else` branch breaks.

**An upload is in doubt only once its last message has left**, in Python. At first any error without details counted, as in Rust and Go, and the test of a denied
21 MB upload got "outcome unknown". When the refusal comes during a write, `grpc.aio` can replace the call's status by an internal error. An upload without its last message publishes nothing, so that attempt is simply repeated.

**One suite.** Tests in each language would have needed no adapters, but the same assertions three times. The adapters take the HTTP API's JSON for transactions.
The command line does too, by the server's own parser.
