# limit-becomes-ban

**Found by** a model that wrote none of the code, reading the journal.

**How it showed.** By reading: a bouncer that bans whatever it is sent would turn a limit into a block.

**Cause.** Which bouncers can apply a captcha was guessed from their names, and an unknown name got one.

**Fix.** The guess is gone. No bouncer gets a limit without `limit_as`.

**Test.** `BouncerRoutesTest.aBouncerThatMayBanInItsPlaceHearsOfNoLimit`. No such bouncer was run.

**Cost.** Those who relied on the default must set `limit_as`.
