# HEVC, 4K and HDR

## The problem

Every 4K HDR master became 1080p H.264 in SDR. Keeping its pictures is easy. But kvod also makes pictures of its own: to begin inside a group, for scans, and for slates.
Those must be in the film's codec and keep its tags, or a decoder fails and a television changes its mode. And a box of 3.0.0 would have shown nothing, with no word of why.

## What we chose

| Question | Options | Choice, and why |
|---|---|---|
| An exact start inside a group | Lossless x265; mark the earlier pictures as not to be shown; uncompressed pictures (PCM) | PCM, as for H.264. It needs no search. Hiding pictures means rewriting every slice's header. Neither of the others was built. A 4K picture of 10 bits takes 15.7 MB in the pipe |
| PCM needs HEVC's arithmetic coder | A general coder; a closed form | With one size of unit, only three flags lie between two units' samples, and the coder starts afresh after each. So each unit begins with 9 bits from a table |
| x265's open groups (CRA) | Keep those that decode alone; encode them | Encode them. A CRA picture goes on numbering from the pictures before it, which after a jump are others |
| Light levels | Trust the master to repeat them; pass them to x265; write the two SEI messages ourselves | Ourselves. One piece of code then serves kept, encoded, shrunken and uncompressed pictures, and levels that only the container has |
| A master that must be encoded anyway | Always HEVC; only if asked; if `max_bitrate_kbps` is over one stream | The last, and `--codec` overrules it. An operator who changes nothing gets titles that all boxes play, unless the master itself fits |
| Who refuses | The box, from the description; the node, from what the box says | The node. A box of 3.0.0 says nothing, which means HD H.264 in one stream, so there is one path |
| The code for a box of 3.0.0 | A new one; `NOT_ALLOWED` | `NOT_ALLOWED`, with the reason. It takes a code that it does not know for "try later" |
| The web page | Ask WebCodecs; refuse HEVC | Refuse it. Debian's Chromium has no HEVC, so the other path could not be tested |

## Left

- Apple's players take HEVC only in fragmented MP4, and none was tried.
- `CODECS` names the highest level that such pictures may have, and not the stream's own.
- HDR10+ is lost in an encoding, a splice or a shrunken scan picture, and Dolby Vision always.
- A recording is always H.264.
- Renditions would let one film serve old and new boxes. `Asset` already holds the rate and the pictures' traits, so an edition needs only a list of them.
