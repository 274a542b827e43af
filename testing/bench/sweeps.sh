#!/bin/bash
# A trial's tool. sweeps.sh SECONDS 'VARIANTS' 'JOBS TENANTS PERCENT MODE'...
n=$(cat /tmp/count 2>/dev/null || echo 0); echo $((n+1)) > /tmp/count
if [ $n = 0 ]; then
  cd ../candidate; secs=$1; variants=$2; shift 2; core=0; i=0
  for what in "$@"; do
    set -- $what
    timeout $((secs+100)) taskset -c $core-$((core+$2-1)) testing/bench/sweep.py target/release/fatewire $what $secs $variants > /tmp/out$i 2>/tmp/err$i &
    core=$((core+$2)); i=$((i+1))
  done
  wait
  for f in /tmp/out?; do cat $f; tail -c 200 ${f/out/err}; done > /tmp/all
fi
tail -c +$((n*1900+1)) /tmp/all | head -c 1900
