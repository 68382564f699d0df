"""Programs of earlier releases reach nothing, and `kvod status` fails while one runs."""

import http.server
import json
import socket
import ssl
import threading

import pytest

from harness import Cluster
from test_upgrade import FOURTH_SAMPLE, THIRD_SAMPLE, unpack


def context_of(member_folder):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    context.load_cert_chain(member_folder / "certificate.pem", member_folder / "key.pem")
    return context


def is_answered(address, context):
    host, port = address.split(":")
    with socket.create_connection((host, int(port)), timeout=60) as plain:
        try:
            with context.wrap_socket(plain) as connection:
                connection.sendall(b"GET /version HTTP/1.0\r\n\r\n")
                return connection.recv(4) == b"HTTP"
        except (ssl.SSLError, ConnectionError):
            return False


@pytest.mark.parametrize("sample", [THIRD_SAMPLE, FOURTH_SAMPLE], ids=["third", "fourth"])
def test_an_earlier_release_can_neither_reach_the_store_nor_run_a_member(tmp_path, sample):
    unpack(sample, tmp_path)
    member = tmp_path / "store-0"
    old_context = context_of(member)
    old_identity = (member / "identity").read_text().splitlines()[0]
    with Cluster(tmp_path) as cluster:
        address = cluster.status("store:0")["address"]
        assert is_answered(address, context_of(member))
        assert not is_answered(address, old_context)
        # Those releases refuse a folder whose identity has another number of words.
        identity = (member / "identity").read_text().splitlines()[0]
        assert identity.startswith(old_identity + " ")


def test_status_fails_for_a_gateway_of_the_fourth_release(tmp_path):
    class OldGateway(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps({"troubles": [], "key_fingerprint": ""}).encode())

    with Cluster(tmp_path) as cluster:
        host, port = cluster.nodes["gateway:0"]["second_address"].split(":")
    with cluster.claim_addresses(), http.server.HTTPServer((host, int(port)), OldGateway) as old:
        threading.Thread(target=old.serve_forever, daemon=True).start()
        status = cluster.status("gateway:0")
        old.shutdown()
    assert not status["healthy"]
    assert "4.0.0 or earlier" in status["trouble"]
