#!lua name=bench
server.register_function('transfer', function(keys, arguments)
    local payment, source, destination = keys[1], keys[2], keys[3]
    local amount, record = arguments[1], arguments[2]
    if server.call('SETNX', payment, record) == 0 then
        -- WAITAOF waits only for this connection's writes, so a duplicate makes one.
        return server.call('APPEND', payment, '')
    end
    -- Debiting first and undoing an overdraft saves a GET on the common path.
    if server.call('DECRBY', source, amount) >= 0 then
        return server.call('INCRBY', destination, amount)
    end
    server.call('INCRBY', source, amount)
    server.call('DEL', payment)
    return server.error_reply('INSUFFICIENT ' .. source .. ' cannot pay amount=' .. amount)
end)
