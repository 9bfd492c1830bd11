# A leaked client certificate stayed valid until the authority was rotated

**Found by** a review of the documented limits at 7bd288b.

**Symptom.** After a new certificate was issued for a principal, the previous one still had all its grants.

**Cause.** A client certificate was checked only for its authority, its name and its expiry.

**Fix.** `certs client --revoke-previous`, and the same for nodes, raises a generation for that name. `ca.crt` lists the generation, and new certificates carry it. Nodes
reload that file already, so the revocation needs no clock and no root, covers `admin`, and survives a recovery or a restore.

| Option | Result |
| --- | --- |
| Deleting the last grant revokes earlier certificates | Rejected: "earlier" needs the clock of the issuer, and a program that replaces a grant would lock its service out. |
| A renewal revokes its predecessor | Rejected: the instances of a service change their files one by one. |
| A list of serial numbers | Rejected: a renewal overwrites the file of the previous certificate, so its number is unknown. |

**Cost.** The operator copies `ca.crt` to every node. Earlier releases ignore the line.

**Tests.** `tests.TestRevokedClientCertificateIsRefused`, `certificates.TestRevocationEndsTrustInPreviousCertificatesOfOneIdentity`.
