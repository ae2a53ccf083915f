"""A real throwaway cluster for tests. With pytest, ask for the fixture `cluster`."""

from .binary import NoBinary
from .cluster import Cluster, Run
from .nodes import Node
from .service import Service, ServiceRequest

__all__ = ["Cluster", "NoBinary", "Node", "Run", "Service", "ServiceRequest"]
