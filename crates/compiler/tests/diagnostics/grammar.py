def broken(:
    pass


print "hello"
