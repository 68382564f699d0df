# Behind a proxy

**Problem.** A model put nginx 1.22 before a gateway of 5.0.0, and then read the gateway's HTTP.

| Found | Cause |
|---|---|
| DASH sent players to the gateway's inner address for a licence | Only `Host` was read |
| "Night Train [Director's Cut]" got 400 | nginx decodes a path that it rewrites, and leaves `[` bare. uriparser is strict |
| A plain proxy on the gateway's machine got tokens and the admin password through | The peer's address was taken for the player's |
| 8 KB of cookies got 400, `Expect: 100-continue` got no answer, and no answer had a `Date` | Beast's defaults, and a head written by hand |

**Rule.** What the gateway believes of a player's way to it comes from one place, `web/approach.cpp`, and never from the socket alone.

## The public address

| Option | Verdict |
|---|---|
| Only relative URLs | Playlists have them already. For the licence it was not tried: a player need not resolve `Laurl` against the manifest |
| Only the proxy's headers | Needs no setting, but no standard header has the prefix, and `kvod up` has no request to read |
| `public_url`, or else those headers | **Chosen.** A false header misleads only its sender, since those answers are `no-store` |

A proxy may leave the prefix on or take it off. The gateway removes it only if a route remains, so a prefix such as `/hls` works both ways.
The manual's file leaves it on, because nginx then passes the path as it came. When it rewrites one, it also merges slashes and resolves dots, which a title's name may have.

## Who is on this machine

| Option | Verdict |
|---|---|
| Trust no plain request | Ends `kvod up`, and the console by `ssh -L` |
| Distrust a request that has a forwarding header | The first guess. But a bare `proxy_pass` adds none, and even rewrites `Host` |
| Also one by HTTP/1.0, which that bare nginx speaks, or for a host that is not this machine's, as HAProxy passes it on, or any at all if `public_url` is a plain one elsewhere | **Chosen.** Such a request is private only if the proxy says that it came by HTTPS |
| Take an `https` `public_url` for that proof | No: the same proxy may listen on port 80 too |

A node's administration port had the same fault with its password, and now refuses whatever shows those signs.

What is left: a proxy that speaks HTTP/1.1, adds no header and names the gateway's own address, or a name that cannot be public, sends the same bytes as a tunnel. Nothing tells them apart.
The cost: a browser on the gateway's machine must use `localhost` or the address, and not the machine's full name.
The first version took every name with a dot for another machine's, and so refused the browser tests that call the gateway `gateway.test`.

## Bare marks

They are escaped before uriparser reads the target, so there is still one parser. A `%` that begins no escape stays an error, as it is in nginx's paths.

**Tests.** `Approach.*`, `Url.TakesMarksThatBrowsersAndProxiesLeaveBare`, and `tests/test_proxy.py`, which includes `packaging/nginx/kvod.conf` as it is.
