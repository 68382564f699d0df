"""Prints each media packet that servers send on any interface, until its input closes.

It reads the packets as the kernel transmits them, and shares no code with the program.
"""

import json
import select
import socket
import struct
import sys
from typing import Iterator

ETH_P_ALL = 3
SO_TIMESTAMP = 29
SERVERS = bytes([10, 1])
IP_AT = 14
MEDIA = struct.Struct(">BBBxiQIHxx")
MOST_PAYLOAD = 1384


def media_packets(frame: bytes) -> Iterator[dict[str, object]]:
    """With segmentation offload, one frame holds a whole train of datagrams."""
    ip = frame[IP_AT:]
    if ip[9] != socket.IPPROTO_UDP or ip[12:14] != SERVERS:
        return
    rest = ip[28:]
    while rest[:2] == b"\x01\x01":
        _, _, track, block, title, block_bytes, index = MEDIA.unpack_from(rest)
        packets = -(-block_bytes // MOST_PAYLOAD)
        payload = -(-block_bytes // packets)
        yield {
            "name": f"{title}/{track}/{block}/{index}",
            "multicast": ip[16] >> 4 == 0xE,
            "payload": payload,
        }
        rest = rest[MEDIA.size + payload:]


def main() -> None:
    wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL))
    wire.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    wire.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMP, 1)
    while wire in select.select([wire, sys.stdin.fileno()], [], [])[0]:
        frame, notes, _, address = wire.recvmsg(1 << 17, 64)
        if address[2] == socket.PACKET_OUTGOING:
            unix_s = struct.unpack("ll", notes[0][2])[0]
            for packet in media_packets(frame):
                print(json.dumps({"unix_s": unix_s, **packet}))


if __name__ == "__main__":
    main()
