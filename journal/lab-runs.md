# Can the lab be believed?

All runs here were single, on a machine that was busy with other work.

## A build without its sync

We removed the sync from the write-ahead log's append, in a local patch, and played `ci/power.toml`, in which all
five replicas lose power. Position 697 had been acknowledged. All five came back at 645, so 52 acknowledged
entries were gone. We had expected the cluster to carry on and reuse those positions. Instead no replica voted
again, none could be read back, and the lab failed the run for that (`NothingLost`, `Progress`). The same
scenario with the sync in place kept every promise.

## A build without its fence

The lab's rivals for a lease never renew and never stop writing under their last token, so every expiry races with a
write. A polite holder would stop in time, and pass with no fence at all. With the check of `holding` removed, in a
local patch, `ci/leases.toml` broke `Leases` in 1,012 of 1,166 checks, and no other promise. Renewal and release are
left to the simulator and the service's tests.

## The leases scenario on a starved machine

`ci/leases.toml` once failed at a load average of 300 on 32 cores, and its output was lost. We played it on two cores beside
busy loops. With 20 loops, which is about that load, and with 60, all ten runs passed. With 150, one of three did; the other
two left 316 and 773 appends unanswered after 20 s, which fails the test. There the five replicas together got 1.1 and 0.6 s
of CPU, where they use over 3. No run broke a promise, and Porcupine agreed. So starvation can fail the test without a wrong
answer. That it was the cause of the first failure is likely and not shown.

## Being fair to etcd

- **Its members share one URL for each peer**, so an address cannot say which link to take. Each gets an HTTPS
  proxy of its own, and its peers have names that resolve nowhere.
- **Our first power loss destroyed it**: one member's new certificate came back empty, and the others started
  again from an empty log. They had been founded seconds before, and not everything that they create is synced.
  Real machines were set up long ago, so the lab now syncs every disk once the cluster serves.
- **Our first client failed over badly.** It took any member that knew a leader for healthy, so it stayed with one
  behind a 3 s link, and returned to one that was 130,000 entries behind. It also resent after 1 s. It now times a
  linearizable read at every member, and resends when the leader changes. On `weather`, p99 for appends due
  during the first spike went from 5,362 ms to 2,358 ms. Those reads add up to 490 a second to its load.
- **A watch that starts far back is quadratic**: for each thousand revisions sent, etcd reads all the rest with its
  store locked. No read-back of `weather` finished in 3 minutes. We now read every key but only the last 10,000
  entries, and a subscriber stays with its member until its watch breaks.

At a tenth of the load, with default timeouts, etcd 3.7.4 had p50 384 ms and p99 2,202 ms on `pause`, and 364 ms
and 2,015 ms on `weather`. At full load it collapsed on `weather` in both of our runs, but the lab itself was
0.2 s and 2 s late in them, so they say nothing about etcd.
