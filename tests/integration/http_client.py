"""Requests to a node's HTTP port."""

import base64
import http.client
import ssl
from contextlib import closing

from harness import Node


def fetch_path(
    node: Node, path: str, credentials: str = "", tls_context: ssl.SSLContext | None = None
) -> tuple[int, str]:
    """Returns the status code and the body. `credentials` has the form USER:PASSWORD."""
    connection = (
        http.client.HTTPSConnection(node.http_address, timeout=30, context=tls_context)
        if tls_context
        else http.client.HTTPConnection(node.http_address, timeout=30)
    )
    token = base64.b64encode(credentials.encode()).decode()
    with closing(connection):
        connection.request(
            "GET", path, headers={"Authorization": f"Basic {token}"} if token else {}
        )
        response = connection.getresponse()
        return response.status, response.read().decode()
