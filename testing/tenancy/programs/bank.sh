#!/usr/bin/env bash
# Runs PostgreSQL in the current folder, with seeded transfers, and prints digests that do not depend on their order.
# Usage: bank.sh BUFFERS_MIB BRANCHES TRANSACTIONS
set -euo pipefail
versions=(/usr/lib/postgresql/*)
export PATH=${versions[-1]}/bin:$PATH PGHOST=$PWD PGDATABASE=postgres

initdb --no-sync --no-locale data >&2
postgres -D data -k "$PWD" -h '' -F -B "$1MB" >&2 &
server=$!
trap 'kill -INT $server; wait $server' EXIT
until pg_isready --quiet; do kill -0 $server; sleep 0.05; done
pgbench --initialize --quiet --scale "$2" --init-steps dtGvp >&2
pgbench --client 4 --transactions "$3" --random-seed 1 >&2
psql -At -c "select md5(string_agg(abalance::text, ' ' order by aid)), sum(abalance) from pgbench_accounts" \
    -c 'select count(*), sum(delta) from pgbench_history' -c 'select bbalance from pgbench_branches order by bid'
pg_amcheck --install-missing --heapallindexed --schema public
