# After a restore, an earlier close hid a later one

**Found by:** `SittingsModel`, at its first run.

**How it showed.** A screen had watched and closed a film before a backup, and did so again after it. Once the store was restored, the second grant opened the film after its licence.

**Cause.** The servers are asked about closes that a restored store may lack, but were spared that if the store's grant had ended. Here that was the first viewing's.

**Fix.** Only the end of the grant that is shown, or of a later one, ends the search. Admission had its own second question to the servers, for a silent store. `GrantLookup` now answers that too, from the one round.

**Test.** `Outage.ThatRestoresAnEarlierCloseDoesNotReviveALaterGrant`.
