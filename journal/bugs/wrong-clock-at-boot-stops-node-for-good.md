# A node that booted with a wrong wall clock was never restarted

**Found by** independent testing of clocks at 7bd288b.

**Symptom.** The certificate was "not yet valid", the node exited 2, and the systemd unit left it down after the clock was corrected.

**Cause.** Every failure to load the TLS files, or to create or lock the data directory, counted as an invalid setting.

**Fix.** A certificate outside its validity period, and a full, read-only or failing disk, give exit code 1.

**Cost.** A node with an expired certificate restarts every second until the certificate is renewed.

**Tests.** `TestCertificateOutsideValidityPeriodPermitsRestart` and `TestDiskFaultPermitsRestart`.
