-- Free space in each page keeps balance updates heap-only, so they touch no index.
CREATE TABLE accounts (id integer NOT NULL, balance bigint NOT NULL) WITH (fillfactor = 70);
CREATE TABLE payments (id uuid PRIMARY KEY, amount bigint, source integer, destination integer, memo bytea);

CREATE FUNCTION transfer(new_id uuid, new_source integer, new_destination integer, new_amount bigint, new_memo bytea)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO payments VALUES (new_id, new_amount, new_source, new_destination, new_memo) ON CONFLICT DO NOTHING;
    IF NOT FOUND THEN
        -- A duplicate writes WAL too, so that its reply waits for the standbys.
        PERFORM pg_logical_emit_message(true, '', '');
        RETURN;
    END IF;
    -- Rows are locked in order of id, so payments cannot deadlock.
    IF new_source > new_destination THEN
        UPDATE accounts SET balance = balance + new_amount WHERE id = new_destination;
    END IF;
    UPDATE accounts SET balance = balance - new_amount WHERE id = new_source AND balance >= new_amount;
    IF NOT FOUND THEN
        RAISE EXCEPTION 'account=% cannot pay amount=%', new_source, new_amount;
    END IF;
    IF new_source < new_destination THEN
        UPDATE accounts SET balance = balance + new_amount WHERE id = new_destination;
    END IF;
END $$;
