# E3: One hung store stalled readers who knew other replicas

**How it showed.** One replica's store hung on a write, while its WAL worked. Its followers, subscribers and lock waiters stayed with it
and got nothing, although they knew the other two.

**Cause.** Subscriptions were ended only while a replica copied a peer's state. One that was merely behind kept them, even if it never moved.

**Fix.** A store that is behind and has applied nothing for 5 s counts as stopped. Its replica is not ready, and ends and refuses
subscriptions as it does during a copy, provided that some peer is current.

**Test.** `a_replica_whose_store_has_hung_sends_its_subscribers_away_until_the_store_moves`.

**Cost.** A subscriber that knows only that replica keeps asking again until the store moves.

**Attacked.** By reading only. An idle store never counts as stopped, and nobody is sent away unless a peer is current. Nothing broke.
