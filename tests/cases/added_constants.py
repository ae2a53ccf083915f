#!/usr/bin/env python3
"""`retry --code`, with no flag, for a correction that adds a constant. Arguments name the cases to run."""

from harmless_imports import is_taken, main, run_cases

IMPORTS = "from decimal import Decimal\nfrom urllib.parse import urlparse\nfrom zoneinfo import ZoneInfo\n"

CASES = {
    "decimal": lambda: is_taken(IMPORTS, 'FEE = Decimal("1.5")\n'),
    "zone": lambda: is_taken(IMPORTS, 'ZONE = ZoneInfo("Asia/Tokyo")\n'),
    "url": lambda: is_taken(IMPORTS, 'CUSTOMS = urlparse("https://customs.example/forms")\n'),
    "float-control": lambda: is_taken(IMPORTS, "FEE = 1.5\n"),
}

if __name__ == "__main__":
    main(lambda: run_cases(CASES))
