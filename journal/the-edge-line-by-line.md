# The edge, line by line

Release 0.4.0 set out to fit a company: any language, the edge, its own certificates, and finding the cause. A tester (a model), who had built none of those parts, went through the goals as a user. That took three
replicas with TLS, two followers, a proxy, `etcdctl` 3.7.4, `curl` and `openssl`, on loopback on an overloaded host. A row that names a test or another entry was not tried again by hand.

| goal | holds | what was seen |
|---|---|---|
| **The proxy** serves all three APIs, with each caller's rights | Yes | `etcdctl`, `curl` and the command line. A put outside the caller's prefix was denied. |
| It fails over | Yes | A put of `etcdctl` succeeded with each replica paused in turn. jetcd is a suite of CI. |
| It keeps a caller's request ID, and stops when the caller cancels | Yes | One ID through the proxy and at a replica gave one position. `a_proxy_fails_over_and_does_not_resend_a_write_whose_caller_has_left` |
| Watches share a subscription, and each watcher's revocation counts | Yes | Of two watchers of a prefix, the revoked one was cancelled and saw nothing later. The other went on. |
| Under 30 MiB when idle | As packaged | [26 MiB](proxy.md#idle-memory). Other builds take 30 to 34. |
| A p99 of 350 ms in `weather` with etcd's client | Yes, later | [One run at a tenth of the load](proxy.md#measured) kept every promise, on a host too crowded to time it. [Later runs](against-etcd-0.4.0.md#quorumline-across-regions) at the full load met it. |
| **etcd's clients as they are** | Yes, but for 409 | [All other cases of those groups pass](runs-for-0.4.0.md), and 409 is outdated. The random comparison with etcd is a suite of CI. |
| **Own certificates** by SPIFFE ID, DNS name or common name | Yes | All three wrote as their service. The SPIFFE one also worked at a follower and the proxy. |
| Nothing is mapped by default, nor `root` by a pattern. Several matches deny | Yes | Each was refused. So were another authority's certificate with a mapped ID, and a foreign one with root's `quorumline://` name. |
| Revocation by identity, rotation without a failed call, and quotas | Yes | The revoked identity was refused. `a_certificate_rotates_without_a_failed_call`, `sites_share_one_role_have_their_own_quotas_and_are_revoked_by_identity_behind_followers_too` |
| Roles with `{service}`, and `rights add` | Yes | `pop-7` could not write `acks/pop-70/`, and `acks/{service}` without its separator was refused. |
| **A mirror** of several prefixes, in three libraries | Yes | The conformance suite has restarts, trimming and restores. Two examples use it. [984](bugs/984-a-closed-mirror-stayed-locked.md) was in all three. |
| `quorumline mirror` keeps keys inside its folder | Yes | `../../esc`, `.`, an empty part, and a key that is also a folder all became files within it. After `kill -9` it dropped a key that had been deleted meanwhile. |
| **`wait`** names those that are behind | Yes | With one of two followers paused, 0.9 failed with its name, and 0.5 returned. |
| **The edge:** files, units and manifests | In part | The files work. The units and manifests have still run only as commands. |
| A cut-off follower answers named prefixes, and never a leased key or a write | Yes | 8 s after all replicas had died. A follower without the option refused. [Traefik](stale-ranges.md#measured) is not in CI. |
| **Finding the cause:** a slow request's line, and `top` | Yes | An append of 2,486 ms had 2,245 as "not connected to a majority". `top` named the busy service, its key, and the follower that had been paused. |
| … says where the time went | In part | A wait for credit on a disk reads as "queueing for the links", which misled us in [1050](bugs/1050-a-needed-replica-that-fetched-its-gap-gave-no-credit.md). |
| … costs at most 2% | By estimate | [Under 1%](finding-the-cause.md#measured) by the cost of one request. No cluster was timed with and without it. |
| Each interface is timed with a small and a large input | In part | [Mirrors](mirrors.md#measured), stale ranges, `wait` and `top` were. The rules of identities were not. |

## The papercuts

| a new user had found | now |
|---|---|
| A certificate with the wrong name gives "unavailable", and not "denied" | **It still exits with 5**, [on purpose](identities.md), and names the cause. |
| … and this tester: one of an unknown authority often gives no cause at all | **Fixed.** 35 of 100 tries said only "not connected" or "broken pipe". In TLS 1.3 the client has sent its request by then, and closing on those bytes reset the connection before it had read the alert. The port now reads on for up to 2 s or 64 KiB, and 100 of 100 got the alert. The hint names the two commands that are needed. |
| `rights set` silently drops other rules | **Fixed.** `rights add` existed, but `set` was still silent, and the hint at every denial recommended it. It now names what it drops, and the hint says `add`. |
| `etcdctl --user` with a wrong password succeeds beside a certificate | It stays, as at an etcd without passwords. The manual says so. |
| Restoring from a pipe says that the file "has been replaced" | It says that it is a pipe, and why that cannot work. |
| The status page has no services or keys, and calls cities r1 to r7 | [It has both](finding-the-cause.md), and `dev --wan` names its members for the cities. It still has no history. |
| Python's `SnapshotBegin` has no `entries` | It has. |
| `etcdctl endpoint health` fails at a follower of prefixes | It succeeds. |
| `etcdctl` lacks `snapshot save`, and others | That one works. The others are still unimplemented, as the manual says. |

## Files as people save them

Each file was written again in the ways in which editors and people vary one: line ends, byte order marks, spaces, quotes, and missing values. The real program then ran on it.

| file | variants | same result | refused | misread |
|---|--:|--:|--:|--:|
| A replica's configuration | 28 | 18 | 10 | 0 |
| A follower's | 24 | 18 | 6 | 0 |
| A proxy's | 23 | 18 | 5 | 0 |
| A bundle for `identity trust`, and each of a service's three files | 4 × 11 | 40 | 4, all empty | 0 |

The refused ones were not TOML, lacked a value, or named a folder that does not exist. One message was wrong: `version = "1"` was called missing. Eight more mistakes were typed by hand into a proxy's file, such as
two addresses in one string. Seven were refused with their cause, and a space before an address was accepted.
