# CC7. A tick that waited out the loss of two places failed with part of its night

**How it showed.** Two of six nodes died, with two of twelve places, and a tick came due at a healthy place. Once the places were declared lost it ran, and about 330 of its 2,000 lines were refused, although none had been launched before.

An independent tester (a model) found it.

**The cause.** The tick waited for every registrar, and so made its batch at the very moment of the last declaration. The loss recovery counted that batch among those that existed at the loss, in which stand-ins refuse unknown ids.

**The fix.** A tick makes its batch only once the stand-in of every lost place has finished its recovery.

**The tests.** `schedules:missed-tick-after-two-losses`, in `tests/cases/`.

**What it cost.** After a loss, each new tick asks the lost places' stand-ins one more question.
