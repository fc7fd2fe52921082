# Bytes that vanish inside a connection

**Problem.** The test that takes three bytes out of a TCP stream, as a broken proxy might, hung once; 31 times in 600 when
repeated on two loaded cores.

**First guess:** the loss had hit the receiver's marker, going the other way, and the test was watching the wrong rank for
the fault. Half right. With nothing on its way back it passed 600 of 600, but in the hanging runs the other rank had reported
no fault either. A packet was checked only at its front, so a short one was filled up from the next and *delivered*, and
the fault came only once enough further bytes had arrived.

**Chosen.** The prefix's check is repeated behind the frame: four bytes, and no frame of the wrong length is delivered. A
checksum of the payload would catch flipped bits too, at the price of another pass over every byte; it was not built. A loss in
the very last packet still shows only when another follows, at the latest the next snapshot's marker.
