# A schedule accepted zone files of the host

**Found by.** Independent testing of feeds and retention at 7bd288b.

**Symptom.** `right/Europe/Berlin` pinned an hour early, and `localtime` was accepted.

**Cause.** `time.LoadLocation` loads any file in the zone directories.

**Fix.** A name must be in the list of the embedded database.

**Cost and limits.** The list needs an update for new zones. The rules of a listed zone still come from the host if it has them.

**Tests.** `TestOnlyEmbeddedTimeZonesAreAccepted`.
