# RTSP goes by TCP, on the film's own clock

Two things that RTSP did by default gave wrong pictures with no word.

## UDP

A model's run at 1% loss had plain `ffmpeg -i rtsp://...` show 167 wrong pictures of 495, with no gap in the record. By TCP it was 0 of 500. GStreamer decoded stray datagrams after a seek,
and mpv, which pauses by ceasing to read, skipped 13 s of a pause of 15 s. All three have one cause: the player asks for no repair, and UDP has no back pressure.

| Option | Verdict |
|---|---|
| Retransmission (RFC 4588) or parity (SMPTE 2022-1) | Not built. The players above ask for neither by default, and neither holds film back for mpv |
| Read losses from receiver reports, and name a gap | Not built. The report comes seconds after the broken picture was shown |
| Advise TCP in the manual | What 3.0.0 did. The default stayed wrong |
| **Answer UDP with 461** | Chosen. FFmpeg, GStreamer and mpv then ask for TCP on the same connection |

`rtsp_udp = true` keeps UDP for cable boxes that know nothing else. mpv still skips there, which `test_mpv_by_udp_goes_on_from_where_it_paused` shows every time.
That test used to judge by a stopwatch, and passed on a build that skipped. It now reads the number in every picture that mpv puts out.

## FFmpeg's clock

Stock players open with `Range: npt=0-`. The gateway resumed FFmpeg all the same, and gave it timestamps from 0 so that `-ss` would still work. A later seek then meant either a time in the film or a skip on the false clock.
The gateway told them apart by counting frames, pinging the player, and asking whether the time was a whole number. `-ss 10.48` after a long probe landed a minute late.

No better guess exists, since the two requests are the same bytes. So the false clock is gone, with the ping, three constants and three members. A resume is asked for with `&start=saved`, by any player.
