# `doctor` passed a gateway that could not start

**Found by:** A model, as an independent tester, left it as a lead. Another model reproduced it.

**How it showed.** It had no finding for a gateway whose certificate did not match its key, or whose folder could not be written.

**Cause.** It checked the folders of the other roles only, and no certificate.

**Fix.** It writes in the gateway's folder, and loads the certificate with the gateway's own code, as the units' user.

**Cost.** None.

**Test.** `test_doctor_checks_a_gateways_folder_and_certificate`.
