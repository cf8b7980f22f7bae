# Large runs of the relayed design

[The earlier runs](full-size.md) were of a design with 2,050 links. At most 2,048 cores and 1,000 core-hours can be had for these.

## Questions, each written before its run

1. **Two small machines, 10 nodes.** Does one unattended sequence unpack, start, drive, collect and release, now that the parts go to a judge's host?
2. **300 nodes on 25 machines of 8 cores,** as crowded as 3,000 would be on 2,048 cores. A hundred fill 32 cores, so one machine cannot say. What does a node cost among real peers, with tunnels and driver? Does a cold mesh survive at two thirds of a core each?
   The first try was void, and cost 27 core-hours: the class cache held machine code for a newer processor, and half the nodes died of an illegal instruction. `node.flags` now keeps code out of it.
3. **300 nodes on 50 machines.** Run 2 was overloaded. With twice the CPU, does the mesh keep its promises, or were the selfish relays the cause? Where does the time go?
4. **1,000 nodes on 200 machines,** the most that 2,048 cores hold with some room at today's cost. Where does the time go, and what does a node cost among that many real peers?
