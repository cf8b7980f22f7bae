# Attacks seen at a few sites

40 real nodes, one to a site, of which 4 lie. The 36 sensors are the real
code following real files, as threads of one process. An attacker's visits are spread over 2 s, which is
most of its wait. A *quiet* one raises the alarm at 3 sites and leaves 0.65 at the others. A *mixed* one
makes 5 to 20 guesses at each. There are 20 for each point. Meanwhile the liars put 20,000 decoys on watch.

    ./repmesh bench few-sites --plot docs/plots/few-sites.png

![Share blocked and wait, against sites touched](plots/few-sites.png)

The quiet attack on 40% of the sites was blocked everywhere 20 times in 20, at most 2.1 s after its first
flow. Without the second look it never was. No attack on 10 sites or fewer was blocked by the mesh.

| 200 benign prefixes, each seen at 16 sites | pooled blocks | blocked locally somewhere | most support |
|---|---|---|---|
| left alone | 0 | 0 | 4.5% |
| accused by every liar, no second look | 0 | 22 | 14.5% |
| accused by every liar, with the second look | 0 | 22 | 16.0% |

The local blocks are a real cost of a watch: a sensor's own false alarm of 0.8 then blocks at its node.
Twenty of those prefixes were given such an alarm on purpose.
