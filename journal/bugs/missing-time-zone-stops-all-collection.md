# A missing time zone stopped all collection

**Found by.** Independent testing of feeds and retention at 7bd288b.

**Symptom.** The oldest cut stopped rising once the root leader lacked the zone of a schedule.

**Cause.** No floor passes an unplanned pin, and planning failed.

**Fix.** New schedules [need an embedded zone](schedule-accepts-host-zone-files.md). A stored one loses a `right/` or `posix/` prefix, and keeps the offset
of its newest pin if the zone is still unknown.

**Cost and limits.** Such a stored schedule follows no clock changes. The leader logs an error for each of its pins.

**Tests.** `TestStoredScheduleWithUnknownZoneKeepsItsOffset`.
