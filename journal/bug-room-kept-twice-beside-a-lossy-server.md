# Controls waited beside a lossy server, though the other had room

**Found by:** A model, in simulated evenings 870053 and 870144.

**How it showed.** One of two servers of 750 streams lost 30%. The other took over, sent 415, and granted no more controls. They waited for up to 9.5 s, until the fault ended.

**Cause.** A server lets controls use its room for a failure once a node says that a server is lacking. Nodes said so only of one that was down, and not of one that they had left for losing film.

**Fix.** They say so of both.

**Cost.** If a node distrusts a server wrongly, controls may use that room meanwhile. Newcomers still may not.

**Tests.** `old-bugs/room-kept-twice-beside-a-lossy-server.toml` and `Ordering.ServersAreToldThatOneIsLackingWhileItLosesFilm`.
