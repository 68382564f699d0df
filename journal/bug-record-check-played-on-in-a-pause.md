# The record check's page played on in a pause

Found by a model, when the record check printed BROKEN on seed 4041. Two scripted pages got no answer to Play.

**Cause.** The fault was the script's. It reconnected during a pause and did not pause again, and Play has no notice in normal play. The real page opens nothing in a pause.

**Fix.** The scripted page pauses again when it is admitted. No check was changed.

**Test.** The record check itself.
