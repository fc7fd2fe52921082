# B674: The same bytes, delivered twice beside an archiver, stop the run after a loss (open)

**How it shows.** A model waits for `forcing`, reads it, removes it, and writes its output, which an archiver takes. A stager delivers the same bytes each time. After a loss the
run stops with 65 and names the file. Deliveries under names of their own are not stopped.

**The cause.** That is the sign by which a second answer to a repeated request is found ([B138](bug-138-answer-to-a-repeated-request.md)). By file calls the two are the same: a file is
made and taken, the rank waits, and the same bytes come again.

**What was tried.** [B670](bug-670-repeated-command-is-taken-for-an-answer.md) spares a name for which the rank does not wait. It needs three looks in vain, with new files of that same rank in between.
A name that has had the same bytes before could be spared too, but a script's answers may repeat as well, and B138 then gives a wrong result. So the stop stays.

**The case** is `b674_same_delivery_twice_beside_an_archiver.py`. It gives `--if-taken redo`, since the run otherwise stops earlier, at the taken output.

**Found by:** not recorded.
