# 983: `wait` counted two followers as one

**Found** by an independent tester (a model), with two network namespaces. `wait` was never released.

**How it showed.** Two followers on different hosts had one certificate and both listened at `127.0.0.1:2379`. One was cut off, and
`quorumline wait` said "1 of 1 followers have applied", and succeeded.

**Cause.** The list told followers apart by name and address, and the newest report won. That was harmless while the list only showed lag.

**Fix.** Each follower draws an ID, and keeps it in its folder. A host's name would not do, since one pod's name recurs in every Kubernetes cluster.
A folder that its anchor shows to be a copy draws a new one. The price is that an emptied follower is listed twice, once as silent, until
`followers --forget`. A row without an ID gives way to one that has it, or an upgrade would double the list.

**Test.** `two_followers_with_one_name_and_address_count_as_two_and_a_restarted_one_as_one`
