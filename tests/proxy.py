"""Two gateways behind nginx, set up as docs/deployment.md says."""

import shutil
import socket
import ssl
import subprocess
import urllib.error
import urllib.request

from harness import ROOT, wait_until
from machines import Machines

NGINX = shutil.which("nginx") or "/usr/sbin/nginx"
GATEWAYS = ["gateway:0", "gateway:1"]

# What Debian's nginx.conf would give, but with nothing outside the test's folder.
MAIN_FILE = f"""
daemon off;
master_process off;
user root;
pid nginx.pid;
error_log error.log;
events {{}}
http {{
    {" ".join(f"{use}_temp_path {use};"
              for use in ("client_body", "proxy", "fastcgi", "scgi", "uwsgi"))}
    access_log off;
    include {ROOT}/packaging/nginx/kvod.conf;
    include others.conf;
}}
"""


class Proxied(Machines):
    """`site` is the public URL, and `certificate` the file that a player must trust.

    The same nginx is also a careless proxy at `plain_site`, with no TLS and its own defaults."""

    def __init__(self, folder, *flags):
        super().__init__(folder, *flags)
        host, port = self.nodes["gateway:0"]["address"].split(":")
        rtsp, web, secure, plain = (f"{host}:{int(port) + more}" for more in (2, 3, 4, 5))
        self.site, self.plain_site = f"https://{secure}/tv", f"http://{plain}"
        self.nodes["gateway:1"] = {"address": rtsp, "second_address": web}
        text = self.file.read_text() + f'\n[[gateway]]\nid = 1\naddress = "{rtsp}"\n'
        self.file.write_text(
            text.replace("[[gateway]]", f'[[gateway]]\npublic_url = "{self.site}"'))
        self.switch_off("gateway:0")
        self.switch_on(*GATEWAYS)
        self.start_nginx(host, secure, plain)
        self.wait_until_healthy()

    def start_nginx(self, host, secure, plain):
        home = self.folder / "nginx"
        (home / "kvod").mkdir(parents=True)
        self.certificate = home / "site.pem"
        subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj",
                        "/CN=kvod", "-addext", f"subjectAltName=IP:{host}", "-keyout",
                        home / "site.key", "-out", self.certificate],
                       check=True, capture_output=True)
        inner = [self.nodes[name]["second_address"] for name in GATEWAYS]
        for name, text in {
                "nginx.conf": MAIN_FILE,
                "kvod/gateways.conf": "".join(f"server {one} fail_timeout=2s;\n" for one in inner),
                "kvod/site.conf": f"listen {secure} ssl http2;\nssl_certificate site.pem;\n"
                                  "ssl_certificate_key site.key;\n",
                "others.conf": f"server {{ listen {plain}; location / {{"
                               f" proxy_pass http://{inner[0]}/; }} }}"}.items():
            (home / name).write_text(text)
        nginx = subprocess.Popen([NGINX, "-p", home, "-c", home / "nginx.conf"])
        self.children.append(nginx)

        def listens():
            assert nginx.poll() is None, "nginx has exited"
            with socket.socket() as probe:
                return probe.connect_ex((host, int(secure.split(":")[1]))) == 0

        wait_until(listens)

    def public(self, url):
        """The same URL of gateway 0's as a player is given it."""
        return url.replace(f"http://{self.nodes['gateway:0']['second_address']}", self.site)

    def fetch(self, url, body=None, **request):
        trust = ssl.create_default_context(cafile=self.certificate)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                             urllib.request.HTTPSHandler(context=trust))
        try:
            with opener.open(urllib.request.Request(url, body, **request), timeout=60) as response:
                return response.status, response.read()
        except urllib.error.HTTPError as refusal:
            return refusal.code, refusal.read()
