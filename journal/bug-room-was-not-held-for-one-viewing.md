# A change of film skipped admission, and a switch gave away the room of silent boxes

Found by models that tested 4.0.0 on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Boxes opened a large film with their small one still open. All were let in. A service group of 30 streams leased up to 52, and a full hub spent its room for a failure | Any opening by a screen that had a session counted as its reboot | A session is taken over only for the same film. For another, the old room is freed and the screen is a newcomer | `ChangeOfFilm.*` |
| While a full hub's boxes had no power, one app switched between variants, and newcomers got the boxes' room | Any admitted arrival ended the oldest absence, whoever's it was | An absence belongs to a screen. Hubs and service groups keep theirs in one class, `Absences` | `Hub.OnlyTheAbsentScreenEndsItsAbsence` |
| By reading: a viewer who began on a small rendition could step up unjudged | Room was kept only after a step down | A session leases room for the best rendition that its line carries, so fewer such viewers fit | `Renditions.ViewersWhoBeginLowAreAdmittedWithTheRoomToStepUp` |

Comparing titles at the takeover is not enough. A box that goes from one film to another leaves the first one's grant open, and that would vouch for its way back.
So a node remembers for 10 s that a screen has come straight from another film, and lets no stored grant speak for it meanwhile.
A node that did not serve the film in between cannot know this, and still takes the way back for a reboot.

The cost is that a viewer who changes film can be refused, as after a `close`: by a busy node, or where the new film does not fit.

The first cure let any arrival of a screen end its absence, even as a newcomer who might then be refused. That freed room which 4.0.0 had kept, and the pinned evening 880027 got five stalls.
I blamed the change of film, but taking that out left the history as it was. Now only an admitted box at its home ends its absence, as in 4.0.0, and the evening passes.
Its history still differs from the old one from 19 s on, so that pass owes something to chance. The stalls themselves are the known issue of full nodes on lossy lines, which is not cured.
