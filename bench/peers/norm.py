"""NORM (RFC 5740) multicasting one stream's blocks, with its packets counted by nftables."""

import json
import subprocess
import time
from ctypes import CDLL, Structure, byref, c_bool, c_double, c_int, c_void_p
from typing import NamedTuple

from .process import STREAM_BYTES_PER_S

GROUP, PORT = b"239.1.1.1", 6003
SEGMENT_BYTES = 1400
BLOCK_PACKETS = 4 * 64
BLOCK_S = BLOCK_PACKETS * SEGMENT_BYTES / STREAM_BYTES_PER_S
WARM_UP_BLOCKS, MEASURED_BLOCKS = 20, 40
THREADS = 8
RX_OBJECT_COMPLETED = 19

# A request is a NACK: version 1, type 4. Data and parity are type 2.
COUNTERS = f"""flush ruleset; table ip norm {{
  counter requests {{}}; counter data {{}}
  chain out {{
    type filter hook output priority 0
    udp dport {PORT} @th,64,8 0x14 counter name requests
    udp dport {PORT} @th,64,8 0x12 counter name data
  }}
}}"""


class Result(NamedTuple):
    requests_per_s: float
    overhead: float


class Event(Structure):
    _fields_ = [("type", c_int), ("handles", c_void_p * 3)]


def _counts() -> dict[str, int]:
    listed = json.loads(subprocess.check_output(["/usr/sbin/nft", "-j", "list", "counters"]))
    return {e["counter"]["name"]: e["counter"]["packets"] for e in listed["nftables"][1:]}


class Crowd:
    """One sender and its listeners, on the library's own threads."""

    def __init__(self, listeners: int, loss_percent: float, parity_ahead: int) -> None:
        self.norm = norm = CDLL("libnorm.so.1")
        for maker in norm.NormCreateInstance, norm.NormCreateSession, norm.NormDataEnqueue:
            maker.restype = c_void_p
        norm.NormGetNextEvent.restype = c_bool
        self.threads = [c_void_p(norm.NormCreateInstance(False)) for _ in range(1 + THREADS)]
        self.completed = 0
        self.block = bytes(BLOCK_PACKETS * SEGMENT_BYTES)

        for number in range(listeners):
            listener = self._session(self.threads[1 + number % THREADS], 2 + number)
            norm.NormSetRxLoss(listener, c_double(loss_percent))
            norm.NormStartReceiver(listener, 4 << 20)
        self.sender = self._session(self.threads[0], 1)
        norm.NormSetTxRate(self.sender, c_double(4 * 8 * STREAM_BYTES_PER_S))
        norm.NormSetGroupSize(self.sender, listeners)
        norm.NormSetGrttEstimate(self.sender, c_double(0.016))
        norm.NormStartSender(self.sender, 1, 16 << 20, SEGMENT_BYTES, 64, 16, 0)
        norm.NormSetAutoParity(self.sender, parity_ahead)

    def _session(self, thread: c_void_p, node: int) -> c_void_p:
        session = c_void_p(self.norm.NormCreateSession(thread, GROUP, PORT, node))
        self.norm.NormSetRxPortReuse(session, True, None, None, 0)
        self.norm.NormSetMulticastInterface(session, b"lo")
        return session

    def play(self, blocks: int) -> None:
        start = time.monotonic()
        for number in range(1, blocks + 1):
            if not self.norm.NormDataEnqueue(self.sender, self.block, len(self.block), None, 0):
                raise SystemExit("NORM has fallen behind the stream")
            self.listen(start + number * BLOCK_S)
        self.listen(time.monotonic() + 2)  # for the last repairs

    def listen(self, until: float) -> None:
        event = Event()
        while time.monotonic() < until:
            time.sleep(0.05)
            for thread in self.threads:
                while self.norm.NormGetNextEvent(thread, byref(event), False) and event.type:
                    self.completed += event.type == RX_OBJECT_COMPLETED

    def close(self) -> None:
        for thread in self.threads:
            self.norm.NormDestroyInstance(thread)


def measure(listeners: int, loss_percent: float, parity_ahead: int) -> Result:
    subprocess.run(["/usr/sbin/nft", "-f", "-"], input=COUNTERS, text=True, check=True)
    crowd = Crowd(listeners, loss_percent, parity_ahead)
    crowd.play(WARM_UP_BLOCKS)
    before = _counts()
    crowd.play(MEASURED_BLOCKS)
    after = _counts()
    crowd.close()
    if crowd.completed < 0.99 * listeners * (WARM_UP_BLOCKS + MEASURED_BLOCKS):
        raise SystemExit(f"NORM's listeners completed only {crowd.completed} blocks")
    return Result(
        (after["requests"] - before["requests"]) / (MEASURED_BLOCKS * BLOCK_S),
        (after["data"] - before["data"]) / (MEASURED_BLOCKS * BLOCK_PACKETS) - 1,
    )
