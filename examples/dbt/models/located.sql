{{ config(materialized="view") }}

select id, shipments.depot, country, kg
from {{ source("raw", "shipments") }} as shipments
join {{ ref("depots") }} as depots on shipments.depot = depots.depot
