# The highest rate on separate machines

**The question.** How many appends a second do seven replicas hold when each has its own processors and disk, and what gives way first?
One machine cannot say: [at 90,000 a second its 32 cores are full](fifty-thousand.md), while no thread of a replica is half busy.
It also cannot say whether the collapse that it shows beyond its limit is the replicas' own, or comes from sharing cores with their clients.

**The machines.** Seven for the replicas and seven for the load, which is the fewest that keep the two apart at every site.
By the profile, 150,000 a second need about 7 cores at a replica and 3 at a site's clients. So they have 8 and 4.

**A second question**, after the first runs had named the applying thread: did [a cheaper table of request IDs](cheaper-apply.md#the-table-of-request-ids) move that limit?
