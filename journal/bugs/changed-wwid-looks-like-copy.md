# A cluster served nothing after the wwid of its disks changed form

**Found by** a comparison of the code with the sources of Linux, at 4a555cb9.

**Symptom.** All nodes restarted on their own disks, whose `wwid` had changed from `eui.…` to `nvme.…`. Each took its directory for a copy, and the cluster served nothing until an operator confirmed that.

**Cause.** Linux derives the `wwid` from the best field that it trusts. A new kernel can distrust that field of an NVMe model, or rank the identifiers of a SCSI unit differently.

**Fix.** A node also records the serial number of the NVMe controller with the namespace ID, or that of the SCSI unit. That number decides only if the old and the new `wwid` have different forms.

**Rejected.**

- Accepting any equal serial number would hide a restore wherever volumes share a controller, and could lose writes.
- Treating different forms as unknown would hide a restore to another kind of volume.
- A new field in the identity file would prevent a rollback, because release 0.5 refuses unknown fields. The number is a marked element of the existing list.

**Limits.** A directory that 0.5 has started last has no such number, so a simultaneous change of the form still looks like a copy. A restore is undetected if the form changes and the number stays the same.

**Tests.** `TestUnitSerialCountsOnlyIfIdentifierHasAnotherForm`. Three processes with an imitated sysfs failed the restart on 0.5, and now serve. No real disk was tried.
