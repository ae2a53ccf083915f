# A register form beneath the stack machine

## The problem

One working visit in ten computes for milliseconds, and the stack machine spent most of its ops on moving operands.

## Choices

A routine gets a register form when it first runs. Each instruction stands for a group of ops, and between groups the frame is as the ops would leave it. So modules, images and fuel are unchanged.
New bytecode would have needed a second interpreter for the agents that are already saved.

## Results

A turn of the night's loop takes 23 ns on an idle machine, and 166 in CPython. The first version was four times slower than the last, because one closure was not inlined.
The inner loop makes no call and no object: with those in it, the compiler kept even `pc` in memory.

Other code gained less. The language's 45 statements take 1.7 times CPython's time, and programs that use the library 3.7 times, so the goal of CPython's speed is missed.
