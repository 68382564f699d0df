"""A client of the API, which holds each of its answers to the OpenAPI document."""

import http.client
import json
import urllib.parse

import jsonschema

from harness import ROOT, wait_until

OPENAPI = ROOT / "src" / "operate" / "api" / "openapi.json"
SCOPES = "catalog", "ingest", "subscribers", "tokens", "records", "channels", "status"


def spell_nulls(part):
    """JSON Schema has a type for what OpenAPI 3.0 calls nullable."""
    return {**part, "type": [part["type"], "null"]} if part.get("nullable") else part


DOCUMENT = json.loads(OPENAPI.read_text(), object_hook=spell_nulls)


def check_answer(method, route, status, kind, body):
    answers = DOCUMENT["paths"][route][method.lower()]["responses"]
    problem = DOCUMENT["components"]["responses"]["Problem"]
    answer = answers[str(status)] if status < 400 else problem
    schema = {**answer["content"][kind]["schema"], "components": DOCUMENT["components"]}
    jsonschema.validate(body, schema, jsonschema.Draft4Validator)


def add_key(cluster, name, *scopes):
    return cluster.kvod("api-key", "add", name, "--allow", *scopes).stdout.strip()


class ApiNode:
    def __init__(self, cluster, node, key, tls=None):
        self.host, self.port = cluster.nodes[node]["address"].split(":")
        self.key = key
        self.tls = tls

    def wait_until_ready(self):
        def is_ready():
            try:
                return self.send("GET", "/v1/subscribers/{subscriber}/next-up", 1)[0] == 200
            except OSError:
                return False
        wait_until(is_ready)
        return self

    def connect(self):
        if self.tls:
            return http.client.HTTPSConnection(self.host, self.port, timeout=60, context=self.tls)
        return http.client.HTTPConnection(self.host, self.port, timeout=60)

    def send(self, method, route, *values, query="", body=None, key=None, headers=()):
        """`values` fill the route's braces in order."""
        rest = iter(values)
        path = "/".join(urllib.parse.quote(str(next(rest)), safe="") if "{" in part else part
                        for part in route.split("/"))
        connection = self.connect()
        connection.request(method, path + query, body if body is None or isinstance(body, bytes)
                           else json.dumps(body),
                           {"Authorization": f"Bearer {key or self.key}", **dict(headers)})
        answer = connection.getresponse()
        content = json.loads(answer.read())
        connection.close()
        check_answer(method, route, answer.status, answer.headers["Content-Type"], content)
        return answer.status, content

    def ask(self, method, route, *values, expect=(200, 202), **request):
        status, content = self.send(method, route, *values, **request)
        assert status in expect, content
        return content

    def await_ingest(self, job):
        def outcome():
            now = self.ask("GET", "/v1/ingests/{id}", job["id"])
            return now["state"] not in ("waiting", "running") and now
        return wait_until(outcome, 240)

    def ingest(self, path, **options):
        return self.await_ingest(self.ask("POST", "/v1/ingests", body={"path": path, **options}))
