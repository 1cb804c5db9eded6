# HTTP preconditions on a log whose conditions name one position

## The problem

The HTTP API promised that nothing in a request is ignored, and enforced that for parameters, fields and bodies. It forgot headers.
A PUT with `If-None-Match: *`, or with a wrong `If-Match`, overwrote the key and answered 200. `"value": null` blanked a key, although `append --batch` refused the same line.

The position of a key's latest entry is a natural ETag. But a condition in the log says "the key is at exactly this position", while RFC 9110 also has
"exists", "is one of these" and "is none of these".

## The options

| option | cost | verdict |
|---|---|---|
| Refuse both headers | none | Safe, but generic HTTP tools could not compare and swap. |
| Take only the two forms that are one condition | none | `If-Match: *` is common, as "update, never create". |
| New kinds of condition in the state machine | a new command format | Right once transactions need them. Too much for two headers. |
| A linearizable read, then a conditional write | two commits | Fails at a follower, which forwards writes to keys that it does not keep. |
| **Write with a guessed position, and learn the true one from the failure** | one commit for the usual forms, two for the others | Chosen. The same path at replicas and followers. |

Only the last was built. Every write is still one conditional append, so the preconditions hold at its own position. Where there is no position to guess, the first try
names one that no key can have. A write without the headers takes the path that it took before.

## What it leaves

- The tries differ in content, and a request ID stands for one content. A retry of a write that had succeeded would get the first try's failure. So the forms with several tries refuse `?id=`.
- A key that moves between all of eight tries gives `BUSY`. Each try carries the value.
- The tag is strong, yet the body's `position` changes while the entry does not. A weak tag would be stricter, but `If-Match` never matches one.
- `If-Match: "0"` must not mean "absent", as `if_at=0` does: an absent key has no tag. An unquoted or empty list is an error. Reading it as "no tags" would turn `If-None-Match` into no guard.

## Its siblings

`If-Unmodified-Since`, `Idempotency-Key`, `Content-Range` and `Content-Encoding` were ignored too, and are now refused. So was `append --batch --lease T`, which wrote permanent keys:
`--lease` requires `--key`, but clap drops a requirement that conflicts with another argument that is present.

A write that leaves `value` out still stores an empty one. JavaScript drops an undefined field, so refusing that was tempting, but the published schema makes `value` optional.

The tests are in `crates/quorumline/tests/service/preconditions.rs`. All four fail against 0.1.0.
