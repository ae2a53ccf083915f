def message():
    print("message built")
    return "why"


assert True, message()
try:
    assert [], message()
except AssertionError as error:
    print(error.args)
try:
    assert 0
except AssertionError as error:
    print(error.args, repr(error))
