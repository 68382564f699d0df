# `kvod check` let an outage excuse a silent scan

**Found by:** A model, reading the manual against the code.

**How it showed.** The manual says that nothing excuses a silent drop, and also that a box with no path may scan in silence.

**Cause.** One function judged both an opening and a scan that show nothing, and gave both the excuses that only an opening needs.

**Fix.** A scan that neither shows a picture nor names a gap for 2 s breaks `silence`, whatever has failed. The box already named its gaps.

**Cost.** None.

**Test.** `Check.NoOutageExcusesASilentScan`.
