select 1 as wrong
where (select sum(shipments) from {{ ref("totals") }}) <> (select count(*) from {{ ref("located") }})
