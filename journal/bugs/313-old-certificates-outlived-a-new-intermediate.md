# 313: Old certificates outlived a move to a new intermediate

**Found by** an independent tester (a model), on certificates and rights.

**How it showed.** After all four steps of "A new authority", with a fresh intermediate of the same organisation, root's old certificate kept every right. Its holder only had to send the old intermediate along.

**Cause.** `authority.pem` has the chain up to the root, and every certificate in it was a trust anchor. The same held at the peer port and in all three libraries, so a stolen `server.key` also stayed good.

| option | why or why not |
|---|---|
| Write only the intermediate into the file | Files that exist stay unsafe, and Python's `ssl` and Node refuse a chain without its root. |
| Trust no certificate that has issued another in the file | Nothing could then say "this intermediate, and its root too", which the move to certificates that the organisation signs needs. |
| **Trust none that directly follows one that it has issued** | Chosen. That is the order in which the manual and `init` have always put a chain. |

**Fix.** `quorumline_pem::trusted` has the rule for both ports and the Rust client, and Go and Python repeat it. A supplied authority is written out as its own chain alone, so neither the order of an organisation's bundle nor its other intermediates count.

**A wrong guess.** Python's gRPC seemed to refuse a chain that ends at an intermediate, and a workaround was written. The refusals in its log were the wanted ones, after the withdrawal, and the test had failed for a malformed command of its own. The workaround was removed.

**Cost.** Whoever relied on the root of such a chain must list it first before upgrading, which the changelog says. Other people's clients still trust the whole file.

**Tests.** `a_move_to_another_intermediate_of_one_root_withdraws_the_old_certificates` failed before the fix. The test of [314](314-client-stayed-with-a-withdrawn-authority.md) covers the libraries.

`other_clients_trust_no_server_of_an_earlier_intermediate_of_one_root` shows what is left, and is expected to fail.

## The rest: other people's clients

The first option above is now taken too. A leak under default settings outweighs the clients that need a root. Issued `authority.pem` files hold only the certificates that our own rule trusts, whatever the cluster's folder holds.
So `certify` and `recertify` mend the files of 0.3.0, with no new command. The rule for reading stays, for files that nobody has reissued.

**What nearly broke.** The folder's `authority.pem` was also the only record of the chain, which `server.pem` needs for clients that trust only the root. With two levels of intermediates, the first `recertify` would have dropped the upper one.
That file is copied to every holder during a move, so it cannot keep the chain. `authority/chain.pem` now does.

**Cost.** Node, and Python's `ssl` before 3.13, need a setting or the root.

**Tests.** The expected failure now passes, and also reissues a file of 0.3.0. It gives `openssl verify` the flag `-partial_chain`, which curl sets by itself.
`curl_trusts_a_server_by_the_issued_file_until_a_move_has_withdrawn_its_intermediate` and `a_renewed_server_still_shows_every_intermediate_to_clients_that_trust_only_the_root` are new.
