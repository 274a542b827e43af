%% An ETS table as a cache that knows memcached's `get` and `set`, on the Unix socket `socket`.
-module(cache).
-export([start/0]).

start() ->
    ets:new(items, [named_table, public, {write_concurrency, true}]),
    {ok, Listener} = gen_tcp:listen(0, [{ifaddr, {local, "socket"}}, binary, {active, false}, {backlog, 64}]),
    accept(Listener).

accept(Listener) ->
    {ok, Link} = gen_tcp:accept(Listener),
    spawn(fun() -> serve(Link, <<>>) end),
    accept(Listener).

serve(Link, Input) ->
    case answer(binary:split(Input, <<"\r\n">>)) of
        {Reply, Rest} ->
            ok = gen_tcp:send(Link, Reply),
            serve(Link, Rest);
        incomplete ->
            case gen_tcp:recv(Link, 0) of
                {ok, More} -> serve(Link, <<Input/binary, More/binary>>);
                {error, _} -> gen_tcp:close(Link)
            end
    end.

answer([Line, Rest]) -> answer(binary:split(Line, <<" ">>, [global]), Rest);
answer(_) -> incomplete.

answer([<<"get">>, Key], Rest) ->
    Value = ets:lookup_element(items, Key, 2),
    {["VALUE ", Key, " 0 ", integer_to_list(byte_size(Value)), "\r\n", Value, "\r\nEND\r\n"], Rest};
answer([<<"set">>, Key, _, _, Length], Input) ->
    Bytes = binary_to_integer(Length),
    case Input of
        <<Value:Bytes/binary, "\r\n", Rest/binary>> ->
            ets:insert(items, {binary:copy(Key), binary:copy(Value)}),
            {"STORED\r\n", Rest};
        _ ->
            incomplete
    end.
