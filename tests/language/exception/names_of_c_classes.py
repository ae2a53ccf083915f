import json
import weakref
from datetime import date, timedelta
from decimal import Decimal
from zoneinfo import ZoneInfo


class Day(date):
    pass


class Pallets:
    def __floordiv__(self, count):
        return 7 // count


pallets = Pallets()
for attempt in (lambda: Decimal(1) + 0.5, lambda: date.min < "2026", lambda: timedelta(1) * Decimal(2), lambda: date.min.hour,
                lambda: Day(2026, 1, 1) + 1, lambda: json.dumps(Decimal(1)), lambda: ZoneInfo(None), lambda: weakref.proxy(pallets) // 2):
    try:
        print(attempt())
    except (AttributeError, TypeError) as error:
        print(error)
