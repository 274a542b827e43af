# Runs in start/ (knobs) or candidate/.
n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n; cd ../start
K=$PWD/target/release/fatewire; C=$PWD/../candidate/target/release/fatewire
S="python3 testing/bench/sweep.py"; R="timeout 60 testing/bench/bench-rebuilds.py $C --repeats 1 --mib 2048"; O="timeout 60 testing/bench/bench-rebuilds.py $K --repeats 1 --mib 2048"
short() { tail -4 | cut -d' ' -f2- | sed 's/sources=/s/; s/targets=/t/; s/GiB.s=//; s/p99_us=//; s/\.[0-9]*$//' | tr '\n' ';'; echo; }
E=BEARLY=1,PEARLY=1,EARLY=56
if [ $((n%2)) = 0 ]; then
  echo -n "old "; NOPUSH=1 $O --sources 4 2>&1 | short; echo -n "old10g "; NOPUSH=1 $O --sources 4 --gbit 10 2>&1 | short
  $S $K 10/5/20/128 14/4/28/64 10/5/20/128,$E,SFLOOD=100,BFLOOD=0,PFLOOD=0 14/4/28/64,$E,UNPIN=1 14/4/28/64,$E,RENO=1 14/4/28/64,$E,DSPIN=0 12/4/12/128,$E,SFLOOD=0 | sed "s/$E/E/"
  [ $n = 0 ] && $S $K 4/2/16/1,WIDE=1,CPL=99 4/2/16/1,WIDE=1,CPL=6
  [ $n = 2 ] && $S $K 4/2/16/1,WIDE=1,CPL=6 4/2/16/1,WIDE=1,CPL=99
  [ $n = 4 ] && taskset -c 0-7 testing/bench/bench-hosts.py $K $C --repeats 1 --only 'deep|thin|nbd|beside|from switch' | sed 's/ ([^)]*)//g; s/.bench.start.\.*.//; s/target.release.fatewire//; s/  */ /g'
else
  echo -n "new "; $R --sources 1 4 8 2>&1 | short; echo -n "new10g "; $R --sources 1 4 --gbit 10 2>&1 | short
  $S $C 10/5/20/128 14/4/28/64 12/4/12/128 12/5/12/192 12/6/12/128 14/4/14/128 16/4/16/128 12/5/24/64 12/5/12/192,Z=1 12/5/12/192,C=1 12/4/24/128,R=1500
fi; true
