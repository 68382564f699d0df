# Space did not pause a box that was waiting for its service

**Found by:** A model, as an independent tester.

**How it showed.** `kvod watch` said that play would go on when the service was back. The viewer pressed Space and left. The film ran on when the line returned.

**Cause.** Space meant Pause only while the picture moved, and Play at any other time.

**Fix.** It means Play in a pause or a scan, and Pause at any other time.

**Cost.** None.

**Test.** `Keyboard.SpacePausesWhateverWouldPlayOnByItself`.
