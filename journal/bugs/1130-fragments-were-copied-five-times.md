# 1130: The Go library allocated a large response five times over

**Found by** the release's [comparison with etcd](../against-etcd-0.4.0.md#in-one-room), as part of [1100](1100-slower-than-etcd-in-one-room.md).

**How it showed.** Through our Go library, a listing and a burst to 1,000 watchers were faster than etcd's in 0.2.0, and had fallen to 0.8 of its rate. Through etcd's client they had hardly moved.

**Cause.** Since `6df37397` a response of over 24 KiB comes in fragments of 16 KiB, so that a client can tell a thin link from a dead node. The library decoded each fragment as a message, which copied it, and
appended it to a new slice, which grew by a quarter at a time. A page of a listing has 1 MiB, and a local subscriber's response 64 KiB, so all of them went that way.

**Fix.** The codec copies each fragment from gRPC's frames into one pooled buffer, and decodes the response from there. Pipelines use that codec too. We did not stop fragmenting for local clients, since a short round
trip does not prove a fast link.

Our rate over etcd's, as the median and the range of three alternated rounds. Only the client differs. Everything shared four cores of a busy machine.

| | before | after |
|---|--:|--:|
| List 10,000 keys | 0.87 (0.83–0.89) | 1.08 (1.07–1.14) |
| A burst to 1,000 watchers | 0.83 (0.60–0.88) | 1.12 (1.02–1.25) |
| Get 1 MB, one caller | 0.49 (0.49–0.81) | 1.07 (0.99–1.14) |
| The same, eight callers | 0.97 (0.62–1.06) | 1.56 (1.40–1.90) |

**Tests.** `TestFragmentsJoinUpAndNoResponseSharesTheirBuffer` and `TestAResponseThatIsGarbledOrDoesNotEndFailsItsCall` check the new codec. Only `cargo xtask versus` shows the speed.
