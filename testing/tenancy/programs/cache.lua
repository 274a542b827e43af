-- Tarantool as a cache that knows memcached's `get` and `set`, on the Unix socket `socket`.
box.cfg({ wal_mode = "none", memtx_memory = 32 * 2 ^ 30, log = "log" })
local items = box.schema.space.create("items", { temporary = true })
items:create_index("key", { parts = { 1, "string" } })

require("socket").tcp_server("unix/", "./socket", function(link)
    while true do
        local verb, key, bytes = (link:read("\r\n") or ""):match("^(%a+) (%d+).-(%d*)\r\n")
        if verb == "set" then
            items:replace({ key, link:read(bytes + 2) })
            link:write("STORED\r\n")
        elseif verb == "get" then
            local value = items:get(key)[2]
            link:write("VALUE " .. key .. " 0 " .. (#value - 2) .. "\r\n" .. value .. "END\r\n")
        else
            return
        end
    end
end)
