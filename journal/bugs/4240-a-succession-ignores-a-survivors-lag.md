# 4240: A succession is silent although its survivor knows that it is behind

**Open.** It is what remains of 2903. **Found by** an independent tester (a model), who tried to break that fix. It was found too late for an expected failure.

The survivor missed ten acknowledged writes, and no write followed. Its `status` showed it ten slots behind, but `restore --succeed` said nothing and stopped it. Only holes that the WAL shows are counted. An untried cure is to add a doubt if the survivor's own lag reaches beyond the known decisions. Until then, read `status` first.
