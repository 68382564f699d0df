"""What `kvod titles` lists."""

CLOSED = "2020-01-01T00:00:00Z"


def editions(cluster, *names):
    return [title for title in cluster.json("titles")["titles"] if title["name"] in names]


def on_view(cluster, *names):
    return [title for title in editions(cluster, *names) if not title["retired"]]
