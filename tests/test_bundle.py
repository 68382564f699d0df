"""The bundle uses its own libraries and programs, wherever it lies."""

import json
import subprocess

from harness import KVOD, ROOT, write_cluster_file


def test_it_runs_from_a_folder_with_a_colon_in_its_name(tmp_path):
    bundle = tmp_path / "kvod-2027-01-06T15:00"
    subprocess.run([ROOT / "scripts" / "bundle", KVOD, bundle], check=True)
    (bundle / "libexec" / "etcd").write_text("#!/bin/sh\necho its own\n")
    write_cluster_file(tmp_path, "127.0.0.1")
    doctor = subprocess.run([bundle / "bin" / "kvod", "doctor", "--json", "--cluster", tmp_path],
                            stdout=subprocess.PIPE, timeout=60)
    [etcd] = (one for one in json.loads(doctor.stdout)["findings"] if one["check"] == "etcd")
    assert "its own" in etcd["detail"]

    (bundle / "lib" / "libspdlog.so.1.10").write_text("not a library")
    broken = subprocess.run([bundle / "bin" / "kvod", "--version"], capture_output=True, text=True)
    assert "libspdlog" in broken.stderr
