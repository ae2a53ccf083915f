"""Gives the alert rules and the dashboard in deploy/ to Prometheus's own promtool."""

import json
import subprocess
import tempfile
import unittest
from pathlib import Path

HERE = Path(__file__).parent
DEPLOY = HERE.parents[1] / "deploy"


class Deploy(unittest.TestCase):
    def promtool(self, *arguments: str | Path) -> None:
        run = subprocess.run(["promtool", *arguments], capture_output=True, text=True, check=False)
        self.assertEqual(run.returncode, 0, run.stdout + run.stderr)

    def test_the_alerts_fire_on_their_faults_and_only_then(self) -> None:
        self.promtool("check", "rules", DEPLOY / "alerts.yml")
        self.promtool("test", "rules", HERE / "alerts.yml")

    def test_every_query_of_the_dashboard_is_valid(self) -> None:
        panels = json.loads((DEPLOY / "dashboard.json").read_text())["panels"]
        queries = [target["expr"] for panel in panels for target in panel["targets"]]
        self.assertGreater(len(queries), len(panels))
        rules = [
            {"record": f"query_{number}", "expr": query.replace("$__rate_interval", "1m")}
            for number, query in enumerate(queries)
        ]
        with tempfile.NamedTemporaryFile("w") as file:
            json.dump({"groups": [{"name": "dashboard", "rules": rules}]}, file)
            file.flush()
            self.promtool("check", "rules", file.name)
