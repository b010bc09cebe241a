CREATE DATABASE bench;
CREATE TABLE bench.accounts (id INT PRIMARY KEY, balance BIGINT NOT NULL);
CREATE TABLE bench.payments (id BINARY(16) PRIMARY KEY, source INT, destination INT, amount BIGINT, memo VARBINARY(100));

CREATE PROCEDURE bench.transfer(new_id BINARY(16), new_source INT, new_destination INT, new_amount BIGINT, new_memo VARBINARY(100))
BEGIN
    DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN ROLLBACK; RESIGNAL; END;
    START TRANSACTION;
    -- A duplicate waits for the original's row lock, which is held until the
    -- replicas have acknowledged it.
    INSERT IGNORE INTO payments VALUES (new_id, new_source, new_destination, new_amount, new_memo);
    IF ROW_COUNT() = 1 THEN
        -- One statement locks both rows in order of id, so payments cannot deadlock.
        UPDATE accounts SET balance = balance + IF(id = new_source, -new_amount, new_amount)
        WHERE id IN (new_source, new_destination) AND (id = new_destination OR balance >= new_amount);
        IF ROW_COUNT() < 2 THEN
            SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT = 'new_source cannot pay new_amount';
        END IF;
    END IF;
    COMMIT;
END
