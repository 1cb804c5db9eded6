# One tail for all subscribers

**The problem.** Each watched prefix had a feed, and one task copied every new entry into the feed of each prefix that it matched. A key of
1,000 bytes matches 1,000 nested prefixes. The copies were charged to nobody, were made on the task that serves everyone, and stayed until
the prefix's next entry, whether or not anyone read them. So one service with 12,000 unread subscriptions could take a replica past its 1 GiB.

The options were compared by argument, and only the last was built.

| option | verdict |
|---|---|
| A limit on the subscriptions of a service | It is one more constant, and 1,000 subscriptions already pin 1,000 values of 1 MiB. |
| Charge each feed's copy to its subscribers | It bounds the memory, but the shared task still does the copying. |
| A task for each service that matches its own prefixes | The work is charged, but every page wakes 400 tasks, or on an open port one for each connection. |
| **Keep the last 16 pages once, and let each subscriber filter them in its own turn** | Chosen. |

The shared task now only wakes subscribers, and only those that are waiting. To wait again a subscriber must run, in its service's turn,
so the service pays in advance for each wake-up. The task finds them with a merge join of the sorted prefixes and the page's sorted keys, which looks
at no subscriber twice. Feeds no longer need sweeping.

These figures are from `tests/fairness/subscribers.rs` at a lone replica, in the dev profile on a busy machine, two runs each unless a cell has one figure.
The delay is the worst of twelve, from an honest append's acknowledgement to its delivery.

| 12,000 subscriptions | peak before, MiB | after | delay before, ms | after |
|---|---|---|---|---|
| to nested prefixes, unread | 1,771; 1,515 | 192; 189 | 681; 847 | 7.6; 4.2 |
| that begin with a page of tiny entries, unread | 452 | 453; 429 | 7.7 | 6.9; 5.3 |
| that one entry wakes | 176 | 185 | 14 | 7.8 |

**A wrong guess.** We expected the second row to pass 1 GiB too, because a tiny entry is far larger decoded than encoded. It never did. The
entries that a follower's subscription gathers between two responses were indeed uncharged, and now are.

**What remains.** The runtime must still poll each woken task once to put it in its service's queue. That work is shared.
