class Seat:
    def __init__(self, number):
        self.number = number
        self.next = self.previous = self

    def insert_before(self, seat):
        seat.previous, seat.next = self.previous, self
        self.previous.next = self.previous = seat


seat = Seat(1)
for number in range(2, 21):
    seat.insert_before(Seat(number))
while seat.next is not seat:
    seat = seat.next.next
    print(seat.number, end=" ")
    seat.previous.next, seat.next.previous, seat = seat.next, seat.previous, seat.next
print("left:", seat.number)
