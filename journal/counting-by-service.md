# Counters and audit lines for each service

**Problem.** The metrics described consensus, links and disks, and nothing that a client did. Nobody could tell who was flooding the log, who was being denied, or who had removed a member.

**Where to count.** The first two were rejected on paper.

| option | |
|---|---|
| A layer around the HTTP router | It sees a pipeline of a million appends as one request. |
| In each front end: gRPC, pipelines, HTTP and etcd's | About twenty places, and the next front end would forget. |
| Where they meet: `Appends::start`, the seven reads, and the opening of a subscription | Chosen. The etcd API was counted with one line of its own. The price: a request that cannot be parsed is not counted, and no label says which API it came by. |

**How.** A labelled family of the metrics library takes a lock and hashes the labels for each request. Instead, a connection looks up its service's array of atomic counters once, and a scrape builds the families.
The table holds 1,024 services. When one makes way, its counts go into a hidden sum, since a total that fell would look like a restart.

**Cost.** An append also pays for one more boxed closure, and for its encoded length. In two profiles of three replicas, all of `Appends::start` and that length took 0.7% and 0.9% of the samples, without the allocator.
The machine was so overloaded that those runs collapsed, as did one of the older binary, so this is only a rough figure.

**Who may see names.** `/metrics` needs no certificate, and it deliberately named no service. A second path or port would have needed a second dashboard. So the same metrics carry the label `service` only for a caller
that may read `.quotas/`, which already shows every name.

**Audit lines.** With one rate limit for the process, a flood of denials would hide everyone else's. So each service has one token bucket for denials and one for acts. In the test, 501 denials leave about ten lines.
Callers whose certificates are refused share one bucket.

**Wrong guesses**, which following the runbooks showed:

- A forced release looked like an administrative act. But every lock ends with one, so the log got a line for each unlock. Only `lease resume` is logged now. An operator's forced release cannot be told from a holder's.
- `lease resume` was missing, because it is answered with `LEASE_GONE`.
- A line kept the first kilobyte of a value, and the list of revocations grows at its end.

**The dashboard and the alerts.** A test starts Debian's Prometheus 2.42 with the shipped files, against three replicas and a follower with TLS. Each panel's query must return a series that has its legend's labels.
Each metric in an alert must exist, and killing replicas must make three alerts pending. `promtool` then shows each alert firing on made-up series, and none on healthy ones.
Grafana was not at hand, so **the dashboard has never been rendered.**

**Seen to fail.** The tests failed with the names shown to everyone, with the burst raised to 1,000, and with a bracket missing from a panel.
