import base64
import hmac
import struct
import time
import tomllib

from viewing import token


def test_a_billing_system_can_make_a_token_from_the_manual(cluster):
    keys = tomllib.loads(next(cluster.folder.glob("**/keys.toml")).read_text())
    claim = struct.pack(">BQq", 1, 1234, int(time.time()) + 3600)
    signature = hmac.digest(bytes.fromhex(keys["billing"]), claim, "sha256")
    made = base64.urlsafe_b64encode(claim + signature).rstrip(b"=").decode()

    def answer(path, secret):
        return cluster.http("gateway:0", path, headers={"Authorization": f"Bearer {secret}"})[0]

    assert answer("/api/titles", made) == 200
    assert answer("/api/titles", made[:8] + "Z" + made[9:]) == 401
    assert answer("/api/titles", token(cluster, 1, "--hours", 0)) == 401
    assert answer("/api/titles", "") == 401
    assert answer("/api/console", made) == 401
    assert answer("/api/console", token(cluster, "--admin")) == 200


def test_numbers_with_leading_zeros_are_decimal(cluster):
    made = token(cluster, 1, "--screen", "010", "--screens", "010")
    assert base64.urlsafe_b64decode(made + "==")[17:19] == bytes([10, 10])
