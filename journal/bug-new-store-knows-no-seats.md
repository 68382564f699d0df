# After the store was lost, the limit on screens lapsed for a minute or two

**Found by:** A model, with the audit's `households`.

**How it showed.** In the audit's households, a household of one played two screens for 40 s after a restore had ended.

**Cause.** A new store knows of no session. Each is reported once a minute, and a report displaces only older sessions that are seated, so both had to come round in the right order.

**Fix.** A node that finds the store made anew reports all its sessions at once, at its usual pace, and confirms each 5 s later.

**Cost.** Two more reports of each session while the operator restores.

**Test.** `Household.ItsLimitHoldsSoonInAStoreThatWasMadeAnew`.
