# The page does what its viewer meant

A model used the page in Chromium with a mouse, a keyboard and the browser's own buttons, and found ten faults. The tests had missed them because
a driver's click is always a single one, and no test had followed a link or held a key. Four rules cure most of them.

## A page that comes from history comes as it was left

The header's link to `/` reloaded the page with the film still in its history entry. So it began a finished film again, and a displaced tab stopped
the screen that was being watched. Mending the link alone would have left the same harm to Reload, Forward and a restored tab.

The entry now says whether the film is at rest, and where. A film at rest comes back with no session. That also stops a reload from ending a pause.
Opening a paused session would have given a picture for free, but it can displace another screen, so the tab keeps a JPEG of its last picture instead.
Every way out of a film is the browser's Back, and the one function that shows the list also ends full screen.

## One gesture is one press

A double click on × erased two bookmarks, since the next one had slid under the pointer. One on Play paused the film, whose picture was by then there.

| Option | Verdict |
|---|---|
| Ignore clicks for some time after the layout changes | A guess at the viewer's double-click time, and one for each control |
| Leave a removed bookmark's slot in place | Cures one control |
| Use the browser's own count of clicks | Chosen. A repeat counts only on the control that took the first press, and only if that one is marked as repeating |

Keys had a kindred fault: what they did depended on the last click. A clicked control now gives the focus back, and one reached with Tab keeps its keys.

## What could not be loaded is named, and asked for again

The list stayed on its error until a reload, "Continue watching" vanished with no word, and a film begun while the store was down never had its
bookmarks. One loader now retries both lists, with jitter, until it has an answer or a refusal. For bookmarks, the page could have opened the film again
once the store was back, but that would break every such viewer's picture at one moment. The box asks the store in mid-session instead.

## The page's place is where the viewer asked to be

A pause dropped a seek that was still waiting. The box now keeps the seek. The page's half is for a box that never hears of either: it takes the seek's
target as its place. Holding the pause back until the seek had taken effect was the first plan. It was dropped, as a viewer who left meanwhile would have saved the old place.

After a gap the film goes on where the outage left it, and the page offers the last frame shown. It does not jump by itself, since every viewer of
a failed hub would then split from their stream at once.

## The console

It stayed on a title for as long as anybody watched it. Another now takes over when it leads by a tenth. The picture was 1,240 units wide and scaled, which made
its words 3 pixels high on a phone; it is now drawn in the screen's own pixels.
