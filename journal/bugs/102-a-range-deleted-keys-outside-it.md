# 102: A delete over HTTP took keys outside its range

**Found by** an independent tester (a model). `DELETE /v1/range?start=k&end=k%80` deleted `ké`.

**The cause.** The parser of queries replaces bytes that are not UTF-8 with U+FFFD, which sorts later. A purge named another key in the same way.

**The fix.** The one extractor that all routes use refuses such a query.

Rust's `delete_all` now refuses an empty prefix or end, as Go and Python do. `Keys::all` and `Keys::from_key` say so on purpose, with a bound that
is above every key. **The cost** is that a program which deleted everything by an empty prefix must change. We left Rust's `DeleteOp` alone: it is
the message of gRPC, where an empty end is documented as no bound.

**Tests.** `a_parameter_that_is_not_text_is_refused`, which fails against the binary of release 0.2.0, and
`a_bound_that_may_be_an_unset_variable_deletes_nothing`.

**Later, by reading:** a `DeleteOp` in Rust still took an empty prefix or end for no bound. The library now refuses those in any transaction, as
Go and Python do. Give `Keys::all` or `Keys::from_key`. The CLI, which checks its own arguments, uses `Append::with_empty_bounds`.
`the_library_deletes_nothing_by_an_empty_prefix_or_end` failed before.
