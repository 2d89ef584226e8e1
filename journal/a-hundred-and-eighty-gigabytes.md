# A hundred and eighty gigabytes
Topic: Checking and measuring

## The questions
The brief's 180 GB of history had never run with stores. Four stores of that size take about 270 GB, and our machine has 70. So only separate machines can answer these:

1. Is p99 at peak the same with 180 GB as with no history, while one seat is hostile and every seat is rebuilt?
2. How long does an emptied store take to be whole again meanwhile?
3. Does anything else grow with the history: memory, open files, or the time of a rebuild?
