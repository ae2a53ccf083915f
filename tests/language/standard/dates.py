import calendar
import time
from datetime import UTC, date, datetime, timedelta, timezone

left = datetime.fromisoformat("2024-02-28T22:30:00+01:00")
arrived = left.astimezone(UTC) + timedelta(days=1, hours=2.5)
print(repr(arrived), arrived - left, arrived.timestamp(), f"{arrived:%a %-d %B %Y, %I:%M %p %z, day %j, week %V}")
print(date(2024, 12, 30).isocalendar(), date(2024, 3, 1) - date(2024, 2, 1), repr(timezone(timedelta(hours=-3))))
print(datetime.strptime("03/Mar/24 7:05", "%d/%b/%y %H:%M"), calendar.monthrange(2024, 2), time.gmtime(951782400))


def attempt(function, argument):
    try:
        return function(argument)
    except (TypeError, ValueError) as error:
        return type(error).__name__


print([attempt(date.fromisoformat, text) for text in ("2024-01- 2", "2024-+1-02", "2_24-01-02", "2024012", "2024-01-٠٢", "2024-W01-2")])
for text in ("2024-01-02T", "2024-01-02  3:04", "2024-01-02T03:04Z01:00", "2024-01-02T03:04:05.1_2", "2024-01-2", "2024-01-02 03:04:05.12Z"):
    print(attempt(datetime.fromisoformat, text))
print(attempt(date.fromtimestamp, None))
