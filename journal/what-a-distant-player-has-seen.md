# What a distant player has seen

The gateway saved the frame that its box had presented. An unplugged RTSP player was played to for 150 s and saved there, and after a network stall
the web page's controls were 5 s ahead of its picture.

**The page** can simply say. Every message names the frame on the screen, the box acts on that frame, and it waits when it is 2 s ahead.

**RTSP** has no such message, and the docs promise that keep-alives are not needed.

| Evidence | Trouble |
|---|---|
| Requests | FFmpeg sends one each 30 s, and a cable box may send none |
| RTCP receiver reports | Optional. FFmpeg sends them by bytes received, so rarely on a thin film, and not over TCP |
| The host's TCP acknowledgements, prompted each second by the kernel's keep-alive | Always there, but a frozen player's host goes on answering |

So the place follows the reports of a player that sends them, and otherwise the host. Only the host's silence pauses the film. Pausing for missing
reports could deadlock: FFmpeg reports only when more film comes.

The box's way of following a decoder did not fit here. It trims its clock to keep a steady delay, and evidence that comes up to 7 s late would hold it at its
limit, which drifts 7 s in a film. So the owner names the place to save, and nothing else changes.

**A range from 0** is what every stock player sends first, chosen or not. Resuming them all would break seeks in players that count time from the first
picture. FFmpeg resumes, on a clock that starts at 0 so that `-ss` still means the film's time. The others start at 0 as before, but their first 30 s do not replace a later place.

**Idle connections** had a limit, and whoever reached it shut everybody out. A deadline only sets the rate that this takes. Now a connection either has a film
open, which admission bounds, or waits in a lobby where the most crowded host loses its oldest. That covers sessions that never play, with no rule of their own.
