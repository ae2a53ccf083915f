def run(error):
    try:
        print("try")
        if error:
            raise error
    except (KeyError, IndexError) as caught:
        print("lookup", repr(caught))
    except ArithmeticError:
        print("arithmetic")
    except:
        print("anything")
    else:
        print("else")
    finally:
        print("finally")


for error in (None, KeyError, IndexError(1), OverflowError, KeyboardInterrupt):
    run(error)
