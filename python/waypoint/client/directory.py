"""The cluster's directory, found as the `waypoint` command finds it, and the map that is in it."""

import json
import os
import ssl
import zlib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .errors import NoCluster
from .forks import between_forks

FORMAT = 4


def checksum(description: dict[str, Any]) -> int:
    """The checksum that `cluster.json` must have. It covers all but the hosts and addresses."""
    blank = {"host": "", "peer_address": "", "http_address": ""}
    map = description["map"] | {"nodes": [node | blank for node in description["map"]["nodes"]]}
    covered = [description["id"], map]
    text = json.dumps(covered, ensure_ascii=False, separators=(",", ":"), sort_keys=True)
    return zlib.crc32(text.encode())


@dataclass(frozen=True)
class Node:
    name: str
    address: str
    region: str | None = None


class MapCache:
    """One version of the cluster map. An old one costs only detours: any node reaches any place."""

    def __init__(self, map: dict[str, Any]) -> None:
        nodes = [Node(it["name"], it["http_address"], it.get("region")) for it in map["nodes"]]
        memberships = (each["membership"] for each in map["nodes"])
        # `cluster.json` may list the registries apart.
        first_registrar: int = map.get("first_registrar", 0)
        places = list(map["places"])
        places[first_registrar:first_registrar] = map.get("registries", [])
        listings = [each["listing"] for each in places]
        self.has_registries = first_registrar > 0
        self.version: int = map["version"]
        self.cluster_version: int = map.get("cluster_version", 0)
        self.listings: list[dict[str, Any]] = listings
        ended = [it["standing"] for it in listings if isinstance(it["standing"], dict)]
        # That of the latest loss of a place.
        self.era: int = max((it["Lost"]["era"] for it in ended if "Lost" in it), default=0)
        self.nodes_ever = len(nodes)
        self.nodes = [node for node, state in zip(nodes, memberships) if state != "Removed"]
        self.removed = {node.name for node in set(nodes) - set(self.nodes)}
        self.replicas: dict[str, list[Node]] = {
            each["listing"]["name"]: [nodes[number] for number in each["replicas"]]
            for each in places
        }
        # A launch's home is where it starts, and a place that has ended still has its outcomes.
        self.homes: list[str] = [each["name"] for each in listings]
        self.open_places: list[str] = [it["name"] for it in listings if it["standing"] == "Open"]
        self.living_places: list[str] = [
            each["name"] for each in listings if each["standing"] in ("Open", "Retiring")
        ]


class Directory:
    def __init__(self, path: str | os.PathLike[str] | None, token: str | None) -> None:
        path = path or os.environ.get("WAYPOINT_CLUSTER")
        if not path:
            raise NoCluster(
                "no cluster is named: give Client its directory, or set WAYPOINT_CLUSTER. "
                "`waypoint cluster up DIR` starts one"
            )
        self.path = Path(path).absolute()
        self.id, self.map_cache = self._read_description()
        self.token = self._find_token(token)
        self._tls: ssl.SSLContext | None = None

    @property
    def tls(self) -> ssl.SSLContext:
        """It trusts the cluster's own authority, and no other."""
        # `cached_property` would take a lock, which a forked process could find held.
        if self._tls is None:
            with between_forks():
                self._tls = self._new_tls()
        return self._tls

    def _new_tls(self) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        try:
            context.load_verify_locations(cadata=self._read("credentials/ca.pem"))
        except (ssl.SSLError, ValueError) as error:
            raise NoCluster(f"{self.path}/credentials/ca.pem is damaged: {error}") from None
        return context

    def is_operators_own(self) -> bool:
        """Whether the directory has `ca.key`, and the token in use."""
        if not os.path.exists(self.path / "credentials/ca.key"):
            return False
        try:
            return self._read("credentials/operator.token").strip() == self.token
        except (NoCluster, ValueError):
            return False

    def _read_description(self) -> tuple[str, MapCache]:
        try:
            description = json.loads(self._read("cluster.json"))
            if description["format"] != FORMAT:
                raise ValueError(f"this package reads only format {FORMAT}")
            if description["checksum"] != checksum(description):
                raise ValueError("its checksum is wrong, and only its addresses may be edited")
            return description["id"], MapCache(description["map"])
        except (ValueError, LookupError, TypeError) as error:
            raise NoCluster(f"{self.path}/cluster.json cannot be used: {error!r}") from None

    def _find_token(self, token: str | None) -> str:
        if token is None:
            token = os.environ.get("WAYPOINT_TOKEN")
        if token is None:
            token = self._read("credentials/operator.token")
        token = token.strip()
        # An empty one is an error, or a script that had lost its token would act as the operator.
        if not token or not all("!" <= character <= "~" for character in token):
            raise NoCluster("`token` or WAYPOINT_TOKEN holds no token")
        return token

    def _read(self, name: str) -> str:
        try:
            return (self.path / name).read_text(encoding="utf-8")
        except OSError as error:
            raise NoCluster(
                f"cannot read {self.path / name} ({error.strerror}): name a directory that "
                "`waypoint cluster init` wrote, and give an owner's token in WAYPOINT_TOKEN"
            ) from None
