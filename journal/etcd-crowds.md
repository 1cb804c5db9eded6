# Clients without a budget

**The problem.** The port defends its memory by [closing the connection that holds the most](fair-port.md). Our own clients limit what they have under way, get their answers in pages, and resend.
etcd's do none of that, and a closed connection fails every write that was on it. All outside suites passed, so we tried crowds with etcd's Go client, beside a writer on the same connection.

| at once | before | after |
|---|---|---|
| 64 lists of 10 MB | None ended in 25 s, since the client retried them all together. 73 writes failed. | All end. |
| 500 gets of 1 MiB | 470 failed, and 99 writes. | All end. |
| 1 MiB to 300 watch streams, with a Rust client | The connection was closed. | All get it. |
| 30,000 calls that time out within 8 ms | 13 writes failed. | None fails. |
| 130,000 keep-alives on one stream | The connection was closed. | All are answered. |
| 300 puts of 1 MiB | The connection is closed. 100 work. | Those that do not fit fail with `too many requests`, and the connection stays. |

## Responses

A response's size is known only once it has been read.

| option | verdict |
|---|---|
| Refuse with `too many requests` | Clients do not retry that, and etcd would have answered. |
| Let only a few ranges run at once | Small ranges, such as every lock's, would queue behind large ones, and single gets can be large too. |
| Wait for memory before each further page | Those who wait hold their first pages, and 64 of those already fill the port. |
| **Reserve while reading. If that fails, drop everything, wait for more, and read again.** | Nobody waits while holding memory. Under contention a page or so is read twice, and the second attempt needs no barrier. |

A reservation lapses after 10 s, so a client that does not read holds nobody up for longer, and the old rule then deals with it.
Watches take the same turns as our subscriptions. Tonic's encoder kept a buffer of each stream's largest response for good, so the crate frames its responses itself.

## Small frames

The HTTP/2 library has guards against floods: 20 calls that were cancelled before the server took them, and about 17,000 small frames that no handler has read. It also reads all that the socket has before any handler runs.
So a short stall of the server turned an ordinary client into a flood. Raising the first limit to 4,096 still lost a connection in three runs of four, and hyper does not offer the second.
Now one poll reads 64 KiB at most, which keeps both counts under their limits however long the stall was.

## Large requests

Large requests cannot wait their turn. A client interleaves them, so each is partly received, and not reading some would fill the connection's window for the rest.
So once the port is half full, a request of 16 KiB or more on a connection that holds much is read to its end, discarded and refused. That connection's watches and keep-alives go on, and the caller knows that nothing was written.
Resetting the stream would save the transfer, but HTTP/2 closes a connection after about a thousand frames for streams that it has forgotten.
