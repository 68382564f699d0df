# Old pictures followed a dropout

**Found by** two models, as testers, as a lead: now and then a picture from before a dropout came back after its slates.

**How it showed.** We cut 3.6 s out of a feed at 160 places. Every time, smeared pictures from before the cut came between the slates and the next key frame. The older test had its feed return at a key frame.

**Cause.** After a break the decoder is given the last group again, in case the feed was only late. It then built the new pictures on that.

**Fix.** If the feed's clock has moved by over a second, the decoder starts empty, and the slates last until a key frame. With no timestamp, the count of packets decides.

If the dropout is within a picture, the count fits by chance one time in sixteen, and that picture seems to go on. So it waits for the next one, whose clock decides.

**Tests.** `AFeed.ThatDropsOutAnywhere*`, `AFeed.ThatDropsOutWithinAPicture*`.
