-- The queries for Flink SQL, with the columns of Weir's. A line "-- query N" starts each.
-- They have the plans of Nexmark's Flink suite, except where a comment says otherwise.

-- query 0
SELECT auction, bidder, price, ts, extra FROM bid

-- query 1
SELECT auction, bidder, price * 0.908 AS euros, ts, extra FROM bid

-- query 2
SELECT auction, price FROM bid WHERE auction % 123 = 0

-- query 3
SELECT name, city, state, auction.id
FROM person JOIN auction ON auction.seller = person.id
WHERE category = 10 AND state IN ('OR', 'ID', 'CA')

-- query 4
SELECT category, AVG(price) AS average
FROM (SELECT category, MAX(price) AS price FROM valid_bid GROUP BY id, category)
GROUP BY category

-- query 5
WITH counts AS (
  SELECT window_start, window_end, auction, COUNT(*) AS bid_count
  FROM HOP(TABLE bid, DESCRIPTOR(ts), INTERVAL '2' SECOND, INTERVAL '10' SECOND)
  GROUP BY window_start, window_end, auction),
maximums AS (
  SELECT window_start, window_end, MAX(bid_count) AS max_count FROM counts GROUP BY window_start, window_end)
SELECT counts.window_end, auction, bid_count
FROM counts JOIN maximums ON counts.window_start = maximums.window_start
  AND counts.window_end = maximums.window_end AND bid_count >= max_count

-- query 6
-- The suite's text does not run on Flink, so this follows Nexmark's original definition.
WITH sales AS (SELECT id, seller, expires, MAX(price) AS price FROM valid_bid GROUP BY id, seller, expires)
SELECT seller, AVG(price) AS average
FROM (SELECT seller, price, ROW_NUMBER() OVER (PARTITION BY seller ORDER BY expires DESC, id DESC) AS n FROM sales)
WHERE n <= 10
GROUP BY seller

-- query 7
-- A bid at a window's end belongs only to the next window.
WITH maximums AS (
  SELECT window_end, MAX(price) AS max_price FROM TUMBLE(TABLE bid, DESCRIPTOR(ts), INTERVAL '10' SECOND)
  GROUP BY window_start, window_end)
SELECT auction, bidder, price, CAST(ts AS TIMESTAMP(3)) AS bid_time, extra
FROM bid JOIN maximums ON price = max_price AND ts >= window_end - INTERVAL '10' SECOND AND ts < window_end

-- query 8
WITH new_persons AS (
  SELECT window_start, window_end, id, name FROM TUMBLE(TABLE person, DESCRIPTOR(ts), INTERVAL '10' SECOND)
  GROUP BY window_start, window_end, id, name),
sellers AS (
  SELECT window_start, window_end, seller FROM TUMBLE(TABLE auction, DESCRIPTOR(ts), INTERVAL '10' SECOND)
  GROUP BY window_start, window_end, seller)
SELECT id, name, sellers.window_start
FROM new_persons JOIN sellers ON id = seller
  AND new_persons.window_start = sellers.window_start AND new_persons.window_end = sellers.window_end

-- query 9
SELECT id, item_name, description, initial_bid, reserve, auction_time, expires, seller, category, auction_extra,
  bidder, price, bid_time, bid_extra
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY id ORDER BY price DESC) AS n FROM valid_bid)
WHERE n = 1

-- query 10
-- The rows go to the same sink as those of the other queries, not to partitioned files.
SELECT auction, bidder, price, ts, extra, CAST(ts AS DATE) AS bid_day, DATE_FORMAT(ts, 'HH:mm') AS bid_minute FROM bid

-- query 11
-- Flink also joins records exactly one gap apart, so its gap is 1 ms shorter.
SELECT bidder, COUNT(*) AS bid_count, SESSION_START(ts, INTERVAL '9.999' SECOND) AS session_start,
  SESSION_END(ts, INTERVAL '9.999' SECOND) + INTERVAL '0.001' SECOND AS session_end
FROM bid
GROUP BY bidder, SESSION(ts, INTERVAL '9.999' SECOND)

-- query 13
-- A function reads the map that Weir's query reads, instead of a lookup join.
SELECT auction, bidder, price, ts, look_up(auction % 10000) AS side_value FROM bid

-- query 14
SELECT auction, bidder, euros,
  CASE WHEN HOUR(ts) BETWEEN 8 AND 18 THEN CAST('dayTime' AS STRING)
    WHEN HOUR(ts) IN (7, 19) THEN 'otherTime' ELSE 'nightTime' END AS time_of_day,
  ts, extra, count_letter(extra) AS letter_count
FROM (SELECT *, price * 0.908 AS euros FROM bid)
WHERE euros > 1000000 AND euros < 50000000

-- query 15
-- Queries 15 to 17 group by a date, which is cheaper than the suite's formatted text.
SELECT bid_day,
  COUNT(*) AS b0, COUNT(*) FILTER (WHERE r1) AS b1, COUNT(*) FILTER (WHERE r2) AS b2, COUNT(*) FILTER (WHERE r3) AS b3,
  COUNT(DISTINCT bidder) AS p0, COUNT(DISTINCT bidder) FILTER (WHERE r1) AS p1,
  COUNT(DISTINCT bidder) FILTER (WHERE r2) AS p2, COUNT(DISTINCT bidder) FILTER (WHERE r3) AS p3,
  COUNT(DISTINCT auction) AS a0, COUNT(DISTINCT auction) FILTER (WHERE r1) AS a1,
  COUNT(DISTINCT auction) FILTER (WHERE r2) AS a2, COUNT(DISTINCT auction) FILTER (WHERE r3) AS a3
FROM ranked_bid
GROUP BY bid_day

-- query 16
SELECT channel, bid_day, DATE_FORMAT(MAX(bid_time), 'HH:mm') AS last_minute,
  COUNT(*) AS b0, COUNT(*) FILTER (WHERE r1) AS b1, COUNT(*) FILTER (WHERE r2) AS b2, COUNT(*) FILTER (WHERE r3) AS b3,
  COUNT(DISTINCT bidder) AS p0, COUNT(DISTINCT bidder) FILTER (WHERE r1) AS p1,
  COUNT(DISTINCT bidder) FILTER (WHERE r2) AS p2, COUNT(DISTINCT bidder) FILTER (WHERE r3) AS p3,
  COUNT(DISTINCT auction) AS a0, COUNT(DISTINCT auction) FILTER (WHERE r1) AS a1,
  COUNT(DISTINCT auction) FILTER (WHERE r2) AS a2, COUNT(DISTINCT auction) FILTER (WHERE r3) AS a3
FROM ranked_bid
GROUP BY channel, bid_day

-- query 17
SELECT auction, bid_day,
  COUNT(*) AS b0, COUNT(*) FILTER (WHERE r1) AS b1, COUNT(*) FILTER (WHERE r2) AS b2, COUNT(*) FILTER (WHERE r3) AS b3,
  MIN(price) AS min_price, MAX(price) AS max_price, AVG(price) AS average_price, SUM(price) AS price_sum
FROM ranked_bid
GROUP BY auction, bid_day

-- query 18
-- The price decides between equal times, so that there is one right result.
SELECT auction, bidder, price, channel, url, ts, extra
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY bidder, auction ORDER BY ts DESC, price DESC) AS n FROM bid)
WHERE n = 1

-- query 19
SELECT auction, bidder, price, channel, url, ts, extra, n
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY auction ORDER BY price DESC) AS n FROM bid)
WHERE n <= 10

-- query 20
SELECT auction, bidder, price, channel, url, CAST(bid.ts AS TIMESTAMP(3)) AS bid_time, bid.extra AS bid_extra,
  item_name, description, initial_bid, reserve, CAST(a.ts AS TIMESTAMP(3)) AS auction_time, expires, seller, category,
  a.extra AS auction_extra
FROM bid JOIN auction AS a ON bid.auction = a.id
WHERE category = 10

-- query 21
SELECT * FROM (
  SELECT auction, bidder, price, channel,
    CASE LOWER(channel) WHEN 'apple' THEN '0' WHEN 'google' THEN '1' WHEN 'facebook' THEN '2' WHEN 'baidu' THEN '3'
      ELSE REGEXP_EXTRACT(url, '(&|^)channel_id=([^&]*)', 2) END AS channel_id
  FROM bid)
WHERE channel_id IS NOT NULL

-- query 22
SELECT auction, bidder, price, channel,
  SPLIT_INDEX(url, '/', 3) AS dir1, SPLIT_INDEX(url, '/', 4) AS dir2, SPLIT_INDEX(url, '/', 5) AS dir3
FROM bid
