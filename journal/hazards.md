# Hazards and their guards

Each guard was removed, and its tests were seen to fail.

| hazard | guard removed | tests that failed |
|---|---|---|
| A late retry, after its outcome was forgotten | the client's floor | `a_late_copy_of_a_forgotten_outcome_is_refused`, `no_id_takes_effect_twice` |
| A late retry, after its client was forgotten | the service's horizon | `a_late_copy_from_a_forgotten_client_is_refused`, `no_id_takes_effect_twice` |
| A linearizable read at a replica that is behind | the barrier | `a_read_sees_what_was_acknowledged_while_its_replica_slept` |
| An expiry that crosses a renewal | the count of renewals | `a_renewal_voids_an_expiry_proposed_before_it` |
| An outage that expires every lease | the cap on one step's time | `a_lease_and_its_keys_outlast_an_outage_longer_than_its_time` |
| A subscriber that outlives its rights | the check on each response | `a_revoked_subscriber_sees_nothing_written_after_its_revocation` |
