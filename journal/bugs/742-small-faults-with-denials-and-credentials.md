# 742: four small faults with denials and credentials

**Found by** two independent testers (models), before release 0.3.0: the last by reading, and the others on real processes.

| how it showed | cause | fix | test |
|---|---|---|---|
| `backup`, `member list`, `member remove`, `raise-version` and `followers` exited with 1 when denied, and not with 7. | They kept only the message of a gRPC status. | A denial keeps its type, also among several endpoints' failures. | `an_operators_command_that_is_denied_exits_with_7` |
| Go and Python called a key encrypted if a comment said UNENCRYPTED. | They searched the whole file for the word. | They look for PEM's label and header. | `TestOnlyAnEncryptedKeyIsCalledEncrypted`, `test_only_an_encrypted_key_is_called_encrypted` |
| A chain signed by ECDSA with SHA-512 stopped a replica with a list of OIDs. | That is the TLS library's message. | The error and the manual name the signatures that work. | `a_signature_that_cannot_be_checked_is_refused_with_the_kinds_that_can` |
| A client port ignored a changed `authority.pem` while its `server.pem` was out of date. | Each reload checked the certificate, even the one in use. | Only a changed certificate is checked. | `a_port_whose_certificate_has_expired_still_takes_up_other_authorities` |
