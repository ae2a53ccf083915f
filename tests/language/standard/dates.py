import calendar
import time
from datetime import UTC, date, datetime, timedelta, timezone

left = datetime.fromisoformat("2024-02-28T22:30:00+01:00")
arrived = left.astimezone(UTC) + timedelta(days=1, hours=2.5)
print(repr(arrived), arrived - left, arrived.timestamp(), f"{arrived:%a %-d %B %Y, %I:%M %p %z, day %j, week %V}")
print(date(2024, 12, 30).isocalendar(), date(2024, 3, 1) - date(2024, 2, 1), repr(timezone(timedelta(hours=-3))))
print(datetime.strptime("03/Mar/24 7:05", "%d/%b/%y %H:%M"), calendar.monthrange(2024, 2), time.gmtime(951782400))
