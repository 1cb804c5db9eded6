# 721: `new-authority` wrote a file that distrusted the authority in use

**Found by** an independent tester (a model), on real processes, while trying to break the fix of [313](313-old-certificates-outlived-a-new-intermediate.md).

**How it showed.** A cluster moved from a root to an intermediate of it, whose file lacked the root. Between steps 2 and 3, clients failed with `UnknownIssuer`, and a replica could not restart. Release 0.2.0 worked.

**Cause.** The new file and the old were simply joined. The root then directly followed a certificate that it had issued, and so was taken for the end of a chain.

**Fix.** `quorumline_pem::trusting_both` checks that the joined text trusts all that its parts do, and otherwise gives the old file's first certificate twice.

**Rejected.** Refusing an intermediate without its chain would break a command that worked in 0.2.0.

**Cost.** One more certificate in that file, until step 4.

**Test.** `a_root_stays_trusted_during_a_move_to_an_intermediate_that_came_without_it` failed before the fix.
