"""Claims ports as the Python package's clusters do, so that tests that run at once never share one."""

import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "python"))

from waypoint.testing.ports import claim_ports

__all__ = ["ROOT", "claim_ports"]
