"""Requests to the monitoring endpoints."""

import base64
import http.client
import shutil
import ssl
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

from local_cluster import REPOSITORY

ALERT_RULES = REPOSITORY / "packaging/prometheus/alerts.yml"
# scripts/install_dependencies.sh extracts promtool unless it is on the PATH.
PROMTOOL = shutil.which("promtool") or REPOSITORY / "build/tools/promtool"


@dataclass
class Response:
    status: int
    headers: http.client.HTTPMessage
    text: str


def send_request(address: str, path: str, key: Mapping[str, Any] | None = None,
                 method: str = "GET", tls_context: ssl.SSLContext | None = None) -> Response:
    """`key` is a client configuration, whose key is sent with Basic authentication."""
    headers = {}
    if key:
        credentials = f"{key['access_key']}:{key['secret_key']}".encode()
        headers["Authorization"] = "Basic " + base64.b64encode(credentials).decode()
    connection = (http.client.HTTPSConnection(address, timeout=30, context=tls_context)
                  if tls_context else http.client.HTTPConnection(address, timeout=30))
    try:
        connection.request(method, path, headers=headers)
        response = connection.getresponse()
        return Response(response.status, response.headers, response.read().decode())
    finally:
        connection.close()


def get_metrics(address: str) -> dict[str, float]:
    """Returns the values by series, such as 'name{label="value"}'."""
    lines = send_request(address, "/metrics").text.splitlines()
    samples = (line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    return {series: float(value) for series, value in samples}
