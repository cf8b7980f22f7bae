# Starting a whole mesh on too little CPU

## Whom a starting node dials
