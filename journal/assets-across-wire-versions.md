# Assets across versions of the wire

An asset stores its blocks as the datagrams that carry them, version byte and all, so moving the wire to version 2 threatened every stored film.

| Option | Cost |
|---|---|
| Patch the byte in each packet as it is read | A write to every packet of a buffer that the disk has just filled, on the path that limits a server |
| Accept both numbers in media packets | Two spellings of one layout, for good |
| **Give media packets a version of their own** | One constant |

The session and link messages changed, and the media header did not, so its number stays 1. A box of version 1 cannot use that: it is turned away
before it is sent anything.

That turning away must outlive every version, so it is 12 clear bytes under the version number 0. It cannot be signed, since one cause is that the
two ends share no key. It echoes the box's own random channel number instead, and counts only while a film is being opened. So somebody who can
read the line can spoil an opening, as they could by dropping it, and nobody else can.
